//! A backup in S3, or in a server that speaks its protocol. Credentials come only from the
//! environment, so no address but the endpoint is ever asked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use ureq::Agent;
use ureq::http::{Request, StatusCode};
use ureq::tls::{RootCerts, TlsConfig};

use super::{Replacer, Store};

/// For connecting, and for each read and write.
const TIMEOUT: Duration = Duration::from_secs(20);
/// How long a server that has answered before may fail. One that never has is probably misnamed.
const PATIENCE: Duration = Duration::from_secs(300);
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
const SIGNATURE_LIFE: Duration = Duration::from_secs(900);
const MAX_FILE_BYTES: u64 = 512 << 20;
/// The file on which conditional writes are tested.
const PROBE: &str = "probe";

pub struct S3 {
    agent: Agent,
    bucket: Bucket,
    credentials: Credentials,
    /// Empty, or ends with a slash.
    prefix: String,
    has_answered: AtomicBool,
}

struct Answer {
    status: StatusCode,
    etag: Option<String>,
    body: Vec<u8>,
}

fn variable(names: &[&str]) -> Option<String> {
    names.iter().find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
}

impl S3 {
    pub fn new(location: &str) -> Result<Self> {
        let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
        ensure!(!name.is_empty(), "name a bucket: s3://BUCKET/PREFIX");
        // A URL drops these from a file's path, but not from a listing's query.
        let is_plain = !location.split('/').any(|part| matches!(part, "." | ".."));
        ensure!(is_plain, "no part of an s3:// URL may be `.` or `..`");
        let prefix = prefix.split('/').filter(|it| !it.is_empty()).map(|it| format!("{it}/"));
        let credentials = Credentials::from_env()
            .context("for S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")?;
        let region = variable(&["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or("us-east-1".into());
        let endpoint = variable(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]);
        // Amazon's certificates do not cover a name with dots in it.
        let is_in_path = endpoint.is_some() || name.contains('.');
        let style = if is_in_path { UrlStyle::Path } else { UrlStyle::VirtualHost };
        let endpoint = endpoint.unwrap_or(format!("https://s3.{region}.amazonaws.com"));
        let unusable = "AWS_ENDPOINT_URL must be an http:// or https:// URL";
        let bucket =
            Bucket::new(endpoint.parse().context(unusable)?, style, name.to_owned(), region);
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::PlatformVerifier)
            .unversioned_rustls_crypto_provider(Arc::new(
                rustls::crypto::aws_lc_rs::default_provider(),
            ));
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .http_status_as_error(false)
            .max_redirects(0)
            .max_idle_connections(64)
            .max_idle_connections_per_host(64)
            .timeout_connect(Some(TIMEOUT))
            .timeout_per_read(Some(TIMEOUT))
            .timeout_per_write(Some(TIMEOUT));
        Ok(Self {
            agent: config.build().new_agent(),
            bucket: bucket.context(unusable)?,
            credentials,
            prefix: prefix.collect(),
            has_answered: AtomicBool::new(false),
        })
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    /// Tries again after what may pass. Returns any other answer.
    fn send<'a, A: S3Action<'a>>(&self, mut action: A, body: &[u8]) -> Result<Answer> {
        let (started, mut delay) = (Instant::now(), Duration::from_millis(100));
        loop {
            let error = match self.send_once(&mut action, body) {
                Ok(answer) if answer.may_pass() => answer.refusal(),
                Ok(answer) => {
                    self.has_answered.store(true, Relaxed);
                    return Ok(answer);
                }
                Err(error) => error,
            };
            let patience = if self.has_answered.load(Relaxed) { PATIENCE } else { FIRST_PATIENCE };
            if started.elapsed() > patience {
                return Err(error);
            } else if delay == MAX_RETRY_DELAY {
                tracing::warn!(error = format!("{error:#}"), "S3 fails; still trying");
            }
            std::thread::sleep(delay);
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }

    fn send_once<'a, A: S3Action<'a>>(&self, action: &mut A, body: &[u8]) -> Result<Answer> {
        let url = action.sign(SIGNATURE_LIFE);
        let mut request = Request::builder().method(A::METHOD.to_str()).uri(url.as_str());
        for (name, value) in action.headers_mut().iter() {
            request = request.header(name, value);
        }
        let response = match body {
            [] => self.agent.run(request.body(())?),
            _ => self.agent.run(request.body(body)?),
        };
        let silent = || format!("no answer from {}", url.origin().ascii_serialization());
        let mut response = response.with_context(silent)?;
        let etag = response.headers().get("etag").and_then(|it| it.to_str().ok()).map(Into::into);
        let body = response.body_mut().with_config().limit(MAX_FILE_BYTES).read_to_vec();
        Ok(Answer { status: response.status(), etag, body: body.with_context(silent)? })
    }

    fn fetch(&self, name: &str) -> Result<Option<Answer>> {
        let key = self.key(name);
        let answer = self.send(self.bucket.get_object(Some(&self.credentials), &key), &[])?;
        if answer.field("Code") == Some("NoSuchKey") { Ok(None) } else { answer.ok().map(Some) }
    }

    /// Returns the new tag.
    fn replace(&self, name: &str, bytes: &[u8], etag: Option<&str>) -> Result<Option<String>> {
        let key = self.key(name);
        let mut action = self.bucket.put_object(Some(&self.credentials), &key);
        match etag {
            Some(etag) => action.headers_mut().insert("if-match", etag),
            None => action.headers_mut().insert("if-none-match", "*"),
        }
        let answer = self.send(action, bytes)?;
        ensure!(
            answer.status != StatusCode::NOT_IMPLEMENTED,
            "the server rejects conditional writes, which keep two backups apart; back up to \
             another server, or to a folder ({})",
            answer.refusal()
        );
        if answer.status != StatusCode::PRECONDITION_FAILED {
            return Ok(answer.ok()?.etag);
        }
        // An attempt whose answer was lost may have succeeded.
        match self.fetch(name)? {
            Some(present) if present.body == bytes => Ok(present.etag),
            _ => bail!("another backup is using it"),
        }
    }
}

impl Store for S3 {
    fn list(&self) -> Result<BTreeMap<String, u64>> {
        let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(&*self.prefix);
        action.with_delimiter("/");
        let mut files = BTreeMap::new();
        loop {
            let body = String::from_utf8(self.send(action.clone(), &[])?.ok()?.body)?;
            let page = ListObjectsV2::parse_response(&body).context("the listing is malformed")?;
            for file in page.contents {
                let name = file.key.strip_prefix(&self.prefix);
                files.extend(name.map(|name| (name.into(), file.size.unwrap_or(0))));
            }
            let Some(token) = page.next_continuation_token else { return Ok(files) };
            action.with_continuation_token(token);
        }
    }

    fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.fetch(name)?.map(|answer| answer.body))
    }

    fn put(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let key = self.key(name);
        self.send(self.bucket.put_object(Some(&self.credentials), &key), bytes)?.ok().map(drop)
    }

    fn delete(&self, name: &str) -> Result<()> {
        let key = self.key(name);
        self.send(self.bucket.delete_object(Some(&self.credentials), &key), &[])?.ok().map(drop)
    }

    fn claim(&self, name: &str) -> Result<(Option<Vec<u8>>, Replacer<'_>)> {
        // Some servers store it as a slash, and then do not list the files. Others' can still be read.
        ensure!(!self.prefix.contains('\\'), "the prefix has a backslash; use another");
        let (contents, etag) = self.fetch(name)?.map(|answer| (answer.body, answer.etag)).unzip();
        let (name, mut etag) = (name.to_owned(), etag.flatten());
        let replace = move |bytes: &[u8]| {
            etag = self.replace(&name, bytes, etag.as_deref())?;
            Ok(())
        };
        Ok((contents, Box::new(replace)))
    }

    fn has_locks(&self) -> bool {
        false
    }

    fn notices_rivals(&self) -> Result<bool> {
        self.put(PROBE, b"probe")?;
        let key = self.key(PROBE);
        let refuses = |header, value| -> Result<bool> {
            let mut action = self.bucket.put_object(Some(&self.credentials), &key);
            action.headers_mut().insert(header, value);
            let answer = self.send(action, b"probe")?;
            match answer.status {
                StatusCode::PRECONDITION_FAILED => Ok(true),
                StatusCode::NOT_IMPLEMENTED => Ok(false),
                _ => answer.ok().map(|_| false),
            }
        };
        let wrong_tag = format!("\"{:032}\"", 0);
        let refuses_both = refuses("if-match", &*wrong_tag)? && refuses("if-none-match", "*")?;
        // Where drops can run it stays, since another may be testing with it.
        if !refuses_both {
            self.delete(PROBE)?;
        }
        Ok(refuses_both)
    }
}

impl Answer {
    fn ok(self) -> Result<Self> {
        if self.error().is_none() && self.status.is_success() {
            Ok(self)
        } else {
            Err(self.refusal())
        }
    }

    /// A server that fails after it has sent its status can say so only in the body.
    fn error(&self) -> Option<&str> {
        let text = str::from_utf8(&self.body).ok()?.trim_start();
        let is_error =
            !self.status.is_success() || (text.starts_with('<') && text.contains("<Error"));
        is_error.then_some(text)
    }

    fn may_pass(&self) -> bool {
        matches!(self.status.as_u16(), 408 | 409 | 429 | 500 | 502..=504)
            || matches!(self.field("Code"), Some("RequestTimeout" | "InternalError" | "SlowDown"))
    }

    /// The rest of an error's body may quote the request's token.
    fn refusal(&self) -> anyhow::Error {
        let details = ["Code", "Message"].into_iter().filter_map(|name| self.field(name));
        anyhow!(
            "the server answered {}{}",
            self.status,
            String::from_iter(details.flat_map(|it| [": ", it]))
        )
    }

    fn field(&self, name: &str) -> Option<&str> {
        Some(self.error()?.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
    }
}
