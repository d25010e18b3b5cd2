# F211: the package made no `data` link if `/etc/tidewater` was there already

**Found by** reading `postinst`, as a lead, and shown in a scratch root.

**How it showed.** With that folder made before the package was installed, there was no link to `/var/lib/tidewater`. A relay's default folder then lies under `/etc`, where its unit lets it write nothing.

**Cause.** The link was made only together with the folder.

**Fix.** It is made whenever nothing has that name and the folder can be written. The script also follows `DPKG_ROOT`, as `postrm` does.

**Test.** `install.ThePackageLinksTheDataFolder`, which failed with the old condition.
