# A release that anybody can build again

**2027-01-05 · commit 7a65787 · holds**

**Result:** `make release` gives static programs and a container image for amd64 and arm64, with no daemon. `make release-test` builds twice, in two folders with two caches, and compares the bytes.

**Problem.** There was nothing to install but source. An operator trusts the program with its shares, so it should be able to check that a download is what the source gives.

## The programs

blst is C, so each processor needs its own C compiler, and the programs are linked statically by gcc. Go's own resolver and user lookup take the place of the C library's, which cannot be linked statically.
The same bytes need the same versions of Go, gcc and the certificates. We do not pin gcc, so another distribution's build will differ.

## The image

These options were weighed, and only the last was built.

| Option | |
|---|---|
| A Dockerfile | needs a daemon, which neither CI nor a test may assume. Its layers carry the time of the build |
| A Go library for images | a large dependency for an image of three files |
| **`tar`, and two small JSON files** | Chosen. It is a dozen lines of `deploy/release.sh` |

A format written by hand can be wrong in ways that our own test would share. So the test has two other people's tools, skopeo and umoci, read the image. It then runs an operator from the unpacked files, as the image's user.

**What failed.** The first image was compressed, and the older of those tools could not read it. It is now a plain archive.

The image has no shell, so its health check is `splitkey status --alive`. That asks only whether the process answers. A check of readiness would restart an operator whenever its beacon node is down, and each restart costs duties.

## Not run

Docker itself, the Compose file, and the hosted CI workflow. The arm64 programs have run only under qemu.
