// A processor runs only the widest routines that it has, so the other tests do not reach the rest.
#ifdef __x86_64__

#include "protocol/delta_x86.h"

#include <gtest/gtest.h>

#include <random>

namespace tw::delta_x86 {
namespace {

TEST(Delta, EveryWidthOfVectorWritesTheSameBlock) {
  if (!has_avx512()) GTEST_SKIP() << "this processor lacks AVX-512";
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (unsigned round = 0; round < 2000; ++round) {
    Bytes baseline(kDeltaBlockBytes);
    for (std::uint8_t& byte : baseline) byte = static_cast<std::uint8_t>(random());
    Bytes block = baseline;
    for (std::uint8_t& byte : block) {
      if (random() % 64 < round % 65) ++byte;
    }
    const std::uint64_t changed = changed_bytes(baseline.data(), block.data());
    ASSERT_EQ(changed_bytes_avx2(baseline.data(), block.data()), changed);
    ASSERT_EQ(changed_bytes_avx512(baseline.data(), block.data()), changed);

    Bytes narrow(3 * kDeltaBlockBytes);
    Bytes wide = narrow;
    narrow.resize(write_block(block.data(), changed, narrow.data()) - narrow.data());
    wide.resize(write_block_avx512(block.data(), changed, wide.data()) - wide.data());
    ASSERT_EQ(wide, narrow);
  }
}

}  // namespace
}  // namespace tw::delta_x86

#endif
