//! The threads, sockets and files that drive one node.
