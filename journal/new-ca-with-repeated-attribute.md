# A CA whose name repeats an attribute is refused

Rank 3. Open.

`init` and `certs` cannot sign with a CA that is named like `DC=com, DC=example`. Leave out `ca.key`, and have the CA sign the request that `init --add` writes.

**Found by** an independent tester (a model).

**Cause**, not traced to the line: rcgen keeps one value for each attribute when it reads the CA's name, so the issuer that it writes is another name.

**Test.** `a_ca_may_repeat_an_attribute_in_its_name` in `tests/init.rs`, expected to fail. With the attribute once, the same CA works.
