// The bytes of a released format never change, since the next release shares a mesh with this one. Until the
// newest has been released, this writes its file anew:
//
//   REWRITE_GOLDEN=1 build/tests/bin/format_test
#include <fstream>

#include "tests/format/samples.h"

namespace tw::golden {
namespace {

using Lines = std::map<std::string, std::string>;

std::string file_of(Format format) {
  return fmt::format("{}/format-{}.txt", GOLDEN_FOLDER, format);
}

Lines golden_lines(Format format) {
  Lines lines;
  std::ifstream file(file_of(format));
  for (std::string name, hex; file >> name >> hex;) lines[name] = hex;
  return lines;
}

TEST(Golden, EveryKindHasASampleWhoseBytesAreFixed) {
  Samples samples;
  add_control_messages(samples);
  add_shard_messages(samples);
  add_match_and_disk(samples);
  if (std::getenv("REWRITE_GOLDEN") != nullptr) {
    std::ofstream file(file_of(kOurFormats.newest));
    for (const auto& [name, hex] : samples.hex[kOurFormats.newest]) file << name << ' ' << hex << '\n';
  }
  for (Format format = kFirstFormat; format <= kOurFormats.newest; ++format) {
    Lines golden = golden_lines(format);
    for (const auto& [name, hex] : samples.hex[format]) {
      EXPECT_EQ(hex, golden[name]) << name << " in " << file_of(format)
                                   << ": see \"Formats\" in src/README.md";
      golden.erase(name);
    }
    EXPECT_THAT(golden, testing::IsEmpty()) << "these have lost their samples";
  }
  EXPECT_EQ(samples.hex.rbegin()->first, kOurFormats.newest);
}

}  // namespace
}  // namespace tw::golden
