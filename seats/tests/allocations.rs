//! Has a binary of its own, because it replaces the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use braidstream_seats::commands::{Executor, encode, lookup};
use braidstream_seats::resp::{Protocol, RequestParser, write};
use braidstream_seats::table::{Scratch, Table};

struct Counting;

thread_local!(static ALLOCATIONS: Cell<usize> = const { Cell::new(0) });

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[test]
fn seat_hold_commands_allocate_nothing_once_the_buffers_have_grown() {
    let mut input = Vec::new();
    for line in [
        "SET {s}1 ada NX GET PX 8000",
        "MSETEX 2 {s}1 ada {s}2 ada NX PX 8000",
        "SET {s}1 sold IFEQ ada",
        "DELIFEQ {s}1 ada",
        "MGET {s}1 {s}2",
        "INCR sold",
    ] {
        write::request(&mut input, &Vec::from_iter(line.split(' ')));
    }
    let (table, mut scratch) = (Table::default(), Scratch::default());
    let (mut parser, mut executor) = (RequestParser::default(), Executor::default());
    let (mut program, mut reply) = (Vec::new(), Vec::new());

    let [first, second] = [(); 2].map(|()| {
        let (before, mut rest) = (ALLOCATIONS.get(), &input[..]);
        while let Some(request) = parser.parse(rest).unwrap() {
            program.clear();
            reply.clear();
            let spec = lookup(&request.args[0]).unwrap();
            encode::command(spec, request.args, None, &mut program).unwrap();
            let mut txn = table.begin(0, &mut scratch);
            executor.execute(&program, &mut txn, Protocol::Resp2, &mut reply);
            txn.finish().unwrap();
            rest = &rest[request.consumed..];
        }
        ALLOCATIONS.get() - before
    });
    assert!(first > 0);
    assert_eq!(second, 0);
}
