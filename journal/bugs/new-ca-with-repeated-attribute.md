# A CA whose name repeats an attribute is refused

Rank 3. Fixed.

`init` and `certs` could not sign with a CA that is named like `DC=com, DC=example`.

**Found by** an independent tester (a model).

**Cause.** rcgen keeps one value for each attribute when it reads the CA's name, so the issuer that it writes is another name.

**Fix.** The CA's name is copied into the certificate byte for byte, and that is signed again.

**Test.** `a_ca_may_repeat_an_attribute_in_its_name` in `tests/init.rs`.

That fix still let rcgen read the name, which it refuses if one part has several values, as in `CN=a+OU=b`. Now rcgen gets only the CA's key and its identifier.
The test is `a_part_of_a_cas_name_may_have_several_values`.
