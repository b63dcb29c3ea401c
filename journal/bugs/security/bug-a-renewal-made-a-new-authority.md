# A renewal made a new authority, and locked the clients out

2027-01-09 · current

**Found by** a model, following the guides of 0.4.

**How it showed.** The guides say to keep `authorities` somewhere safe, and later to run `certificates` again with `--renew`. That printed the usual lines, and the servers reloaded without a complaint. At the next restart no client could connect, and all their locks went.

**Cause.** A missing folder was taken for a first run. Every run also replaced `ca.crt`, which undid the first step of replacing an authority.

**Fix.** Nothing is issued unless the authority that the directory's certificates of that kind trust is there. (At first both kinds had to match, and a second model found that this refused a renewal beside a company's own certificates for clients.) That also covers `--client` alone, and another cluster's authorities. `--renew` needs the nodes' authority, so a mistyped `--dir` is refused too. A `ca.crt` that already has the authority is left as it is.

**Not chosen.** A node could refuse to reload a `ca.crt` that shares nothing with the one in use. But the files would be on its disk all the same, so that only moves the outage to the next restart. And it would refuse a renewed self-signed certificate.

**Cost.** To begin anew now takes another `--dir`, not only a deleted folder.

**Tests.** `AuthoritiesTest`.
