# A crowd of TLS handshakes outlasts its sessions

2027-01-10 · current

**Who found it.** A model, testing the core at its limits.

**How it showed.** A server with 7,500 idle TLS clients was killed, at T = 10 s. The other had one core, and welcomed 700 to 1,100 a second. It lost 1,969 sessions on quiet cores, and 3,876 and 4,311 on busy ones.

**The cause.** A handshake with a client's certificate takes about a millisecond, and shows no session until it is over. Those who give up after 5 s were still signed for, ahead of their next attempts.

**What we did.** A socket whose client has closed it gets no TLS (`AbandonedTlsTest`). That lost 3,265 in one run on busy cores, so **the bug is open,** and no test shows it.

**What is left to try.** Most of the waste is now in handshakes that begin just before their clients give up. A bound on those under way, with the newest first, should end that. To lose nobody, sessions must also not age while a server has such a backlog.
