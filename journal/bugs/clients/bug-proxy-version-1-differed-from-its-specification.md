# Version 1 of PROXY differed from its specification

2027-01-10 · current

**Who found it.** A model, testing the clients of 0.6.

**How it showed.** A header with port 0, which is valid, was refused. A line of over 107 bytes, which is not, held its socket for 20 s.

**Cause.** Netty's decoder takes no port 0 in a line, and allows 108 bytes before the line's end. Our own bound was that of version 2.

**Fix.** `ProxyHeader` reads the line itself, and refuses it as soon as it cannot end within 107 bytes. Netty still checks the addresses, and decodes version 2.

**Cost.** None.

**Test.** `ProxyHeaderTest`.
