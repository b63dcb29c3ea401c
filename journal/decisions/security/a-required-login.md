# A required login

2027-01-10 · current

**Problem.** A model that tried 0.5 as a platform team would could keep strangers out only with certificates. ZooKeeper has had
`sessionRequireClientSASLAuth` since 3.6, and a site with Kerberos and no TLS relies on it.

**Where to check.**

| Option | Cost to a client that has logged in | Why not |
|---|---|---|
| Test the credentials for each frame | One comparison a request | The main job must gain no work. |
| A `Check` at the gate, as limits have | None | A check sees only reads and writes, so `whoAmI` and lists of watches would pass. Its refusal also carries a zxid. |
| A hold without a check, released by the login | None: the gate's bits are compared with zero as before | Chosen. |

**Three things that the plain version would have got wrong.**

- The refusal has the zxid zero. A client that resumes, is refused, and later logs in lists its watches as of the last zxid that it saw.
  A real zxid would hide the changes before it.
- A resumption examines lists of watches that wait behind other calls, ahead of their turn. It now sees none while the login is missing.
- Pings never reach the gate. ZooKeeper closes at a stranger's first ping. Here a timer of one session timeout does, so that pings need no test.

**What counts.** ZooKeeper's `enforce.auth.schemes` may name `digest`, which any password satisfies, so we offer no such list. The super
user's digest counts, because it is checked against a secret, and an operator needs it when SASL is broken.

**Not measured:** speed, since no code was added on the path of a request whose gate is open.
