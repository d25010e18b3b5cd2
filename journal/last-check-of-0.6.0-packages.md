# The last check of 0.6.0: a bare Debian

**Problem.** Our machines and CI's have many packages that a newcomer's lacks, so neither shows that the README's steps are complete.

**Method.** Two roots were made with `debootstrap --variant=minbase bookworm`. One got a fresh clone and followed the README. The other got only the two Debian packages that the first had made.

| Step | Outcome |
|---|---|
| `scripts/demo`, from nothing | It installed, built and played in 17 CPU-minutes, on a busy machine. There was no violation, but at idle priority it missed the service level, with 99.72% of frames on time. |
| `cpack`, as the manual prints it | **Failed.** It needs `file`, which no list had, and which all our machines happen to have. `scripts/packages` now has it. |
| Installing both packages, and the README's three relays and first match | Worked |
| Kickabout, from the package's copy, with only gcc, make, CMake, jq and curl added | All five steps worked, at 7eedc136. |
| `scripts/demo` at 7eedc136, on two cores at ordinary priority | Held, with 99.915% on time |

Stopping the README's three relays together, while its match was still live, kept one waiting a minute before it said "keep this disk". The changelog says so, but a newcomer will not expect it.

`scripts/test` and systemd were not run in those roots.
