"""Marks the check of a promise that a known bug breaks. See docs/verification.md#known-bugs."""

import contextlib


@contextlib.contextmanager
def known_bug(bug):
    """Goes round one assertion, which must fail. Keep the work that it judges outside."""
    try:
        yield
    except AssertionError as failure:
        print(f"Known bug {bug}: {failure}")
    else:
        raise AssertionError(
            f"{bug} no longer shows. If it is fixed, remove this known_bug, and the bug from the README's known issues."
        )
