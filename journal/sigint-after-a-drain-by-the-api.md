# The first SIGINT did not cut short a drain that the API began

**Found by** reading `run_until_stopped`, and shown by `Program.OneSigintCutsShortADrainThatTheApiBegan`.

**Cause.** The loop knew only of drains that a signal had begun.

**Fix.** At a first SIGINT it asks the relay whether it is draining. With no answer it drains, as before.
