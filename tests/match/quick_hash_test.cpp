#include "state/quick_hash.h"

#include <cpuid.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include <numeric>

namespace tw {
namespace {

TEST(QuickHash, IsXxh3) {
  Bytes bytes(3000);
  std::iota(bytes.begin(), bytes.end(), 0);
  for (std::size_t size = 0; size <= bytes.size(); size += 25)
    EXPECT_EQ(quick_hash(ByteView{bytes}.first(size)), XXH3_64bits(bytes.data(), size));
}

TEST(QuickHash, LeavesNoWideRegisterInUse) {
  constexpr unsigned kTellsWhatIsInUse = 1U << 2;
  constexpr unsigned kUpperHalves = 0x44;
  unsigned features = 0;
  unsigned unused = 0;
  __get_cpuid_count(0xd, 1, &features, &unused, &unused, &unused);
  if ((features & kTellsWhatIsInUse) == 0 || !__builtin_cpu_is("intel"))
    GTEST_SKIP() << "this processor need not tell";
  const Bytes bytes(1024, 7);
  const std::uint64_t hash = quick_hash(bytes);
  unsigned in_use = 0;
  asm volatile("xgetbv" : "=a"(in_use), "=d"(unused) : "c"(1), "r"(hash));
  EXPECT_EQ(in_use & kUpperHalves, 0);
}

}  // namespace
}  // namespace tw
