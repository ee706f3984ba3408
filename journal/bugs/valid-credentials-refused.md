# Three valid forms of a credential were refused

- **Found by** a reading of the code (a model). A test then showed each.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node did not start with a PKCS #8 key that had a byte order mark or trailing spaces, and advised a conversion to PKCS #8 | gRPC's key parser compares whole lines. The JDK's certificate parser accepts both | `TlsMaterial` removes them first | `PemFilesTest` |
| A JWT of type `application/at+jwt` or `application/jwt` was refused | Only the short forms were listed. RFC 9068 requires both | Both forms are listed | `JwtVerifierTest` |
| A peer was refused if its certificate's DNS name differed from its own name only in case | The names were compared as strings | `Handshake` ignores ASCII case | `PeerAccessIT` |

- **Cost.** Nodes whose names differ only in case can use each other's certificates, as in DNS.
