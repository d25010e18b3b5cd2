// A match's log and what is made of it: snapshots, its result and its recording. And the files that hold
// those.
#include <fstream>

#include "control/context.h"
#include "control/results/receipt_pages.h"
#include "match/replica.h"
#include "match/state_codec.h"
#include "recording/format.h"
#include "relay/layout_record.h"
#include "spectate/key.h"
#include "state/state_hash.h"
#include "store/recordings_file.h"
#include "store/sqlite.h"
#include "store/sqlite_store.h"
#include "tests/base/scratch.h"
#include "tests/format/samples.h"

namespace tw::golden {
namespace {

constexpr Lag kLag{1, 2, 3, 4, {5, {6}, Wait::Cause::kStandstill}};
constexpr AuthorityChange kChange{AuthorityChange::Cause::kHandoff, {2}, 3, kOne, HandoffWhy::kDrain};

void add_entries(Samples& samples) {
  using namespace entry;
  const Ending ending{EndReason::kTooLong, {2}};
  samples.add_kinds<Entry>("entry", {{"Judged", Judged{{Fate::kMoved, 2}, {3}, kPayload}},
                                     {"Joined", Joined{ConnectionId{1}, {2}}},
                                     {"Left", Left{true, {2}}},
                                     {"Measured", Measured{1, 2}},
                                     {"Ending", ending},
                                     {"Concluded", Concluded{ending, "outcome"}},
                                     {"Commanded", Commanded{{1}, kPayload}},
                                     {"Ordered", Ordered{{1}, order()}},
                                     {"Reach", Reach{1}},
                                     {"Diverged", Diverged{}},
                                     {"Heard", Heard{{1}}},
                                     {"Deferred", Deferred{InputSeq{2}}},
                                     {"Withdrawn", Withdrawn{{1}, {2}}},
                                     {"Settled", Settled{EventNumber{2}}},
                                     {"Checked", Checked{{1}}},
                                     {"Stirred", Stirred{{1}}},
                                     {"Issued", Issued{kSecretMark}},
                                     {"Passed", Passed{1}},
                                     {"Metered", Metered{1, 2, 3, 4, 5, true}},
                                     {"Dated", Dated{{1, false, 2, true}}},
                                     {"Declined", Declined{kKey, 1, OrderRefusal::kNoOpenPlace}},
                                     {"Located", Located{{{"a", 2}}}},
                                     {"Begun", Begun{{2, true}}},
                                     {"Overruled", Overruled{{1}}},
                                     {"Hidden", Hidden{HiddenData::kMayBeLost}},
                                     {"Announced", Announced{{1}, order()}},
                                     {"Enacted", Enacted{}},
                                     {"Acceded", kChange},
                                     {"Lagged", kLag},
                                     {"Thinned", Thinned{1}}});
}

/// A short match, with some ticks sealed and some open.
void add_play(Samples& samples) {
  Ledger ledger(2, 60, 0b10);
  Bytes record = encode(Summary{{6}, {2}, 3});
  const auto write = [&](PlayerIndex player, const Entry& entry) { ledger.write(player, entry, record); };
  write(0, kChange);
  write(0, entry::Reach{9});
  write(0, entry::Joined{ConnectionId{7}, {1}});
  for (std::uint8_t tick = 1; tick <= 4; ++tick)
    ledger.write(0, {Fate::kApplied, tick == 3 ? 2U : 0U}, {{tick}, IfLate::kRefuse, {2, {tick, 8}}}, record);
  write(0, entry::Commanded{{4}, kPayload});
  write(0, entry::Ordered{{4}, {.key = counting_from<OrderKey>(1), .bytes = payload()}});
  write(1, entry::Announced{{5}, order()});
  write(0, entry::Declined{kKey, 1, OrderRefusal::kNoOpenPlace});
  write(0, entry::Metered{1, 2, 3, 4, 5, true});
  write(0, kLag);
  write(0, entry::Begun{{2, true}});
  write(0, entry::Hidden{HiddenData::kKept});
  write(0, entry::Checked{{1}});
  ledger.reach({6});
  ledger.seal_next({});
  ledger.seal_next({});
  samples.add_bytes("play.record", record);
  samples.add("play.ledger", ledger);

  Primer primer;
  primer.add(kPayload, 2, 256);
  samples.add("play.primer", primer);

  // Another Zstandard may compress to other bytes, so these are fixed as they unpack.
  Bytes state(256);
  state[3] = 1;
  state[200] = 2;
  const Bytes key = spectate::Key::pack(spec(), {ledger, {Bytes(state), primer}});
  Reader outer(key);
  const auto state_bytes = outer.read<std::size_t>();
  StateCodec codec;
  const StateCodec::Contents contents = codec.unpack(outer.rest(), state_bytes).value();
  samples.add_bytes("play.key", contents.header);
  samples.add_bytes("play.state", encode(contents.delta.lines, contents.delta.words));
  tw_game game{.state_bytes = 256};
  samples.add("play.hash", StateHash::of_whole(GameTable(game), state));
  game.marking_step = [](auto...) { return 0U; };
  samples.add("play.hash_of_blocks", StateHash::of_whole(GameTable(game), state));
}

Bytes schema_of(const std::filesystem::path& file) {
  sqlite::Database database(file, SQLITE_OPEN_READONLY);
  Bytes text = encode(database.integer("PRAGMA application_id"), database.integer("PRAGMA user_version"));
  for (auto rows = database.query("SELECT CAST(sql AS BLOB) FROM sqlite_schema ORDER BY name"); rows.next();)
    Writer{text}(rows.blob(0));
  return text;
}

/// As a relay makes them until the line is raised.
void add_files(Samples& samples) {
  const ScratchFolder scratch;
  {
    const DataFolder folder(scratch.path);
    const auto results = open_sqlite_store(folder);
    recording::Usage usage;
    const RecordingsFile recordings(scratch.path / "recordings.db", usage);
    const Roster roster = Roster::of(mesh());
    EXPECT_TRUE(LayoutRecord(folder).write({.current = roster,
                                            .former = {roster},
                                            .past = Lineage::Past::kKnown,
                                            .first_runs = {{kOne, 1}},
                                            .expiry = {2, 3},
                                            .absences = {{{kTwo, 4}}},
                                            .joined = true,
                                            .builds = {kGame},
                                            .secrets = {kSecret},
                                            .departures = {{RelayId{5}}, roster},
                                            .fronted = true,
                                            .format = 2}));
  }
  std::ifstream layout(scratch.path / "layout");
  samples.add_bytes("file.layout", Bytes(std::istreambuf_iterator<char>(layout), {}));
  samples.add_bytes("file.results", schema_of(results_in(scratch.path)));
  samples.add_bytes("file.recordings", schema_of(scratch.path / "recordings.db"));
}

}  // namespace

BackendOrder order() {
  return {kKey, BackendOrder::Kind::kFill, 1, "bob", payload(), {2, 1}, kSecretMark, {{"a", 3}}, true};
}

MatchSpec spec() {
  return {.reference = "reference",
          .game = kGame,
          .setup = {1, payload(), {{2, {3}}, {4, {5}}}},
          .player_names = {"ada", ""},
          .sites = {{"a", {6, 7}}},
          .pinned_site = "b",
          .allowed_sites = {"a", "b"},
          .ways_back = {kOne},
          .open_places = 2,
          .empty_timeout_s = 8,
          .key = kKey,
          .seats_when_born = 3,
          .preferred_relay = "one"};
}

MatchResult result() {
  const PlayerFigures figures{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, kLag, 13, true, true};
  const Receipt receipt{kKey, 14, {15}, 16};
  return {kMatch,
          "reference",
          "game",
          kGame,
          17,
          EndReason::kEndedByBackend,
          {18},
          "outcome",
          {{"ada", 19, figures}},
          {2, {receipt}, 1, {{0, {20}, "eve", figures}}, {receipt}},
          true,
          {EventNumber{21}, {{22, {23}, {{24, {Fate::kTooLate, 25}}}, {26}, {27}}}, {28}},
          true,
          {29, true},
          {2, {{kKey, 0, {30}}}},
          {31, false, 32},
          true,
          {1, {{kKey, 33, OrderRefusal::kNoOpenPlace}}},
          {true, 34, 35, {kChange}, 36}};
}

void add_match_and_disk(Samples& samples) {
  add_entries(samples);
  add_play(samples);
  samples.add("spec", spec());
  samples.add("result", result());
  samples.add_bytes("stored.result", control::pack_result(result()));
  samples.add("stored.receipt_pages", control::receipt_pages_of(result()));
  samples.add_bytes("recording.header", recording::file_header());
  samples.add("recording.opening",
              recording::Opening{"reference", "game", kGame, 60, spec().setup, {"ada", ""}, 2});
  samples.add("recording.section",
              recording::Section{recording::Section::Kind::kClosing, kMatch, 2, kPayload});
  add_files(samples);
}

}  // namespace tw::golden
