#pragma once

#include <linux/types.h>

/// The verifier has to see both bounds checked on the very register that a helper is given. The compiler
/// would make one check of them, on a copy, which Linux 6.12 and earlier cannot follow.
#define TW_BOUND(value, least, most, otherwise) \
  asm volatile("" : "+r"(value));               \
  if ((value) > (most)) otherwise;              \
  asm volatile("" : "+r"(value));               \
  if ((__s64)(value) < (least)) otherwise
