//! What admin commands ask a node, and what it answers.
