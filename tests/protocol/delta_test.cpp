#include "protocol/delta.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/delta_plain.h"
#include "tests/base/dice.h"
#include "tidewater/game.h"

namespace tw {
namespace {

/// The format as delta.h words it, for `size` bytes from `start`: one byte, or a bitmap and its parts.
Bytes describe(const Bytes& baseline, const Bytes& view, std::size_t start, std::size_t size) {
  if (start >= view.size()) return {};
  if (size == 1) return baseline[start] == view[start] ? Bytes{} : Bytes{view[start]};
  Bytes out{0};
  for (unsigned part = 0; part < 8; ++part) {
    const Bytes changes = describe(baseline, view, start + part * size / 8, size / 8);
    if (!changes.empty()) out[0] |= static_cast<std::uint8_t>(1U << part);
    out.insert(out.end(), changes.begin(), changes.end());
  }
  return out[0] == 0 ? Bytes{} : out;
}

Bytes naive_delta(const Bytes& baseline, const Bytes& view) {
  Bytes out;
  std::size_t end = 0;
  for (std::size_t start = 0; start < view.size(); start += 512) {
    const Bytes changes = describe(baseline, view, start, 512);
    Writer{out}.raw(changes.empty() ? Bytes{0} : changes);
    if (!changes.empty()) end = out.size();
  }
  out.resize(end);
  return out;
}

void expect_exact(const Bytes& baseline, const Bytes& view, Bytes& scratch) {
  const Bytes delta = copy_of(write_delta(baseline, view, scratch));
  EXPECT_EQ(delta, naive_delta(baseline, view));
  Bytes rebuilt = baseline;
  EXPECT_TRUE(apply_delta(delta, rebuilt));
  EXPECT_EQ(rebuilt, view);
}

TEST(Delta, AgreesWithTheNaiveEncoderAtEveryDensity) {
  Dice dice(1);
  Bytes scratch;
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    const Bytes baseline = dice.bytes(padded_view_bytes(1 + dice.below(3000)));
    Bytes view = baseline;
    for (std::size_t changes = dice.any<std::uint16_t>() / 8; changes > 0; --changes) {
      view[dice.below(view.size())] = dice.below<std::uint8_t>(256);
    }
    expect_exact(baseline, view, scratch);
  }
}

TEST(Delta, FindsASingleChangeAnywhere) {
  const Bytes baseline(1088);
  Bytes scratch;
  for (std::size_t at = 0; at < baseline.size(); ++at) {
    Bytes view = baseline;
    view[at] = 1;
    expect_exact(baseline, view, scratch);
  }
}

TEST(Delta, TheWorstCaseFitsAFreshScratchBuffer) {
  for (const std::size_t size : {0, 64, 512, 576, int{TW_VIEW_BYTES_MAX}}) {
    Bytes scratch;
    expect_exact(Bytes(size), Bytes(size, 0xff), scratch);
  }
}

TEST(Delta, EqualViewsCostNothing) {
  const Bytes view(2048, 7);
  Bytes scratch;
  EXPECT_TRUE(write_delta(view, view, scratch).empty());
}

TEST(Delta, RefusesABlockPastTheViewAndAMissingByte) {
  Bytes view(64);
  EXPECT_TRUE(apply_delta(Bytes{1, 1, 3, 8, 9}, view));
  EXPECT_FALSE(apply_delta(Bytes{1, 1, 3, 8}, view));
  EXPECT_FALSE(apply_delta(Bytes{2, 1, 1, 8}, view));
  EXPECT_FALSE(apply_delta(Bytes{0, 1, 1, 1, 8}, view));
}

TEST(Delta, IsTheSameOnAProcessorWithoutVectors) {
  std::mt19937 random(1);
  for (unsigned round = 0; round < 2000; ++round) {
    Bytes baseline(kDeltaBlockBytes);
    Bytes view = baseline;
    for (unsigned change = 0; change <= round % 80; ++change)
      view[random() % view.size()] = static_cast<std::uint8_t>(1 + random() % 255);
    Bytes written(2 * kDeltaBlockBytes);
    const std::uint64_t changed = delta_plain::changed_bytes(baseline.data(), view.data());
    written.resize(delta_plain::write_block(view.data(), changed, written.data()) - written.data());
    ASSERT_EQ(written, describe(baseline, view, 0, kDeltaBlockBytes));

    Reader reader(written);
    for (unsigned words = reader.read<std::uint8_t>(); words != 0; words &= words - 1)
      delta_plain::read_word(reader, &baseline[std::countr_zero(words) * kDeltaWordBytes]);
    ASSERT_EQ(baseline, view);
  }
}

}  // namespace
}  // namespace tw
