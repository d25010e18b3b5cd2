# The figures of 0.8.0

The release candidate is still to be measured. [The earlier figures](figures-before-0.8.0.md) stand until then.
