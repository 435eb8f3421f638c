use std::fs::{self, File};
use std::process::Command;

use braidstream_local::Process;
use braidstream_rig::{Rig, Wire, connect, eventually};

pub struct Gateway {
    pub process: Process,
    pub address: String,
}

impl Gateway {
    pub fn start(rig: &Rig) -> Self {
        Self::start_by(rig.command("gateway --listen 127.0.0.1:0 --threads 2"))
    }

    pub fn start_by(mut command: Command) -> Self {
        let output = tempfile::NamedTempFile::new().unwrap();
        command.stdout(File::create(&output).unwrap());
        let process = Process::spawn(command).unwrap();
        let address = eventually("the gateway is ready", || {
            let text = fs::read_to_string(&output).unwrap();
            Some(text.strip_suffix('\n')?.rsplit(' ').next()?.to_owned())
        });
        Self { process, address }
    }

    /// A field of its process's status, such as `VmRSS`.
    pub fn memory_bytes(&self, field: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id())).unwrap();
        let line = status.lines().find(|it| it.starts_with(field)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
    }

    pub fn wire(&self) -> Wire {
        Wire(connect(&self.address))
    }
}
