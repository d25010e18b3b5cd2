// Any file is either refused in words, or replays. A real recording that was changed behind its checksums
// is verified only if it still arrives at the true result.
#include "fuzz/fuzz.h"
#include "game/module.h"
#include "games/skyline_brawl/brawl.h"
#include "recording/conclusion.h"
#include "tests/recording/studio.h"

namespace tw {
namespace {

using namespace recording;

const Game& game() {
  static const std::shared_ptr<const Game> adopted = adopt_game(brawl::table()).game;
  return *adopted;
}

struct Sample {
  std::vector<Bytes> sections;  ///< Not compressed.
  MatchResult result;

  Sample() {
    Studio studio(game(), 2);
    studio.play(4);
    studio.referee.command(0, bytes_of("gg"));
    studio.referee.obey({.kind = BackendOrder::Kind::kReplace, .player = 1, .name = "newcomer"});
    studio.play(4);
    result = studio.finish();
    for (const Cut& cut : studio.cuts)
      sections.push_back(
          encode(Section{Section::Kind::kItems, result.match, cut.label.span.first, *cut.items}));
    sections.push_back(encode(Section{Section::Kind::kClosing, result.match, 0, encode(result)}));
  }
};

void splice(FuzzedDataProvider& input, Bytes& bytes) {
  const auto at = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size());
  const auto dropped = std::min<std::size_t>(bytes.size() - at, input.ConsumeIntegralInRange(0, 16));
  const Bytes added = take_bytes(input, 16);
  const auto from = bytes.begin() + static_cast<std::ptrdiff_t>(at);
  bytes.insert(bytes.erase(from, from + static_cast<std::ptrdiff_t>(dropped)), added.begin(), added.end());
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  static const Sample sample;
  static Compressor compress;
  std::vector<Bytes> sections = sample.sections;
  while (input.ConsumeBool())
    splice(input, sections[input.ConsumeIntegralInRange<std::size_t>(0, sections.size() - 1)]);
  Bytes file = file_header();
  for (const Bytes& section : sections) {
    const Bytes frame = compress(ByteView{section});
    static_cast<void>(end_in(frame));
    append_section(file, frame);
  }
  while (input.ConsumeBool()) splice(input, file);

  try {
    const Replayed replayed = replay_bytes(file, game());
    TW_CHECK(sections.back() != sample.sections.back() || encode(replayed.result) == encode(sample.result));
  } catch (const ReplayError& error) {
    TW_CHECK(error.what()[0] != '\0' &&
             (sections != sample.sections || error.kind() != ReplayError::Kind::kDiffers));
  }
}

}  // namespace tw
