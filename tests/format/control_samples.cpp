// What control planes say, on trunks and outside them.
#include "api/context.h"
#include "control/context.h"
#include "tests/format/samples.h"

namespace tw::golden {
namespace {

RelayLoad relay_load() {
  return {1,
          2,
          3,
          4,
          5,
          {{{kOne, 6}, {kTwo, 7}}},
          {8, 9},
          10,
          11,
          true,
          false,
          true,
          {{kOne, 12}},
          13,
          14,
          {15},
          {16, 17, Ailment::kStalls, 18},
          {19}};
}

Whereabouts whereabouts() {
  return {kMatch, {1}, 2, {kOne, kJoined}, true, false, {3}};
}

control::Beacon full_beacon() {
  return {1,
          2,
          -3,
          4,
          5,
          relay_load(),
          {kGame},
          {{6, 7}},
          {{kOne, true}},
          {{kTwo, 8, 9, relay_load()}},
          {10, {11, 12}, 13, 14},
          control::Disks::State::kLow,
          {15, 16, true, false, 17, true, 18, true},
          "site",
          {19, 20},
          {0},
          {kOne},
          DrainEnd::kFailed,
          true,
          kFirstFormat,
          {1, 2}};
}

control::Binding key_binding() {
  return {kKey, kMatch, {kOne, kTwo}, true, kSecretMark, 1, kGame, 60, 2, {{"game", 3, true}}, 4};
}

void add_recording_messages(Samples& samples) {
  using namespace recording;
  const Label label{kMatch, {1, 2}, true};
  samples.add_kinds<Task>("recording.task", {{"Offer", Offer{3, label, payload(), 4, 5, 6}},
                                             {"Seek", Seek{1, kMatch, 2, 3}},
                                             {"Pull", Pull{1, kMatch, 2, true}},
                                             {"List", List{1, 3, 4, List::Of::kEvictedElsewhere}},
                                             {"NoteEvicted", NoteEvicted{1, {kMatch}}}});
  samples.add_kinds<Answer>("recording.answer",
                            {{"Offered", Offered{2, Offered::State::kBusy, 3, true}},
                             {"Holdings", Holdings{2,  true,   false, true, 3,    {{4, 5}}, 6,
                                                   7,  {8, 9}, false, true, 10,   11,       {12, 13, 14, 15},
                                                   16, true,   false, 17,   true, 18}},
                             {"Pulled", Pulled{1, {2, 3}, payload(), {4}}},
                             {"Listed", Listed{2, true, {kMatch}, 3}}});
  samples.add_kinds<decltype(recording::Message::body)>(
      "recording", {{"Task", Task{Seek{1}}}, {"Answer", Answer{Listed{1}}}, {"Lost", Lost{1}}});
}

void add_joining_messages(Samples& samples) {
  using namespace joining;
  const Mesh file = mesh();
  const Member member{file.relays.back(), "b", "label"};
  const Formats reads{1, 2};
  samples.add_kinds<joining::Message>(
      "joining", {{"Application", Application{member, reads}},
                  {"Introduction", Introduction{member}},
                  {"Farewell", Farewell{kJoined, true}},
                  {"Poll", Poll{member, 1, {2, 3}, kSecret, 4, reads}},
                  {"PollOfListed", Poll{kOne, 1, {2, 3}, kSecret, 0, {}}},
                  {"SignedTerms", SignedTerms{Terms::of(file), counting_from<Signature>(1), true}},
                  {"Page", Page{1, {member}, Page::digest_of(kJoined)}},
                  {"Refused", Refused{"why"}},
                  {"NumberTaken", NumberTaken{}},
                  {"Missed", Missed{kOne, {kJoined}}},
                  {"ListingCheck", ListingCheck{kOne, member.relay.address, 1, reads}},
                  {"Unlisted", Unlisted{kOne, 2, 3, true}},
                  {"Removed", Removed{}},
                  {"SecretsHeld", SecretsHeld{kJoined, name_of_both_secrets(file)}}});
  samples.add_bytes("joining.statement", Terms::of(file).statement(1));
  const MeshFile tokens{.token = "first", .tokens = {{.name = "name", .token = "second"}}};
  const api::Context api{.keyring = api::Keyring(tokens), .places = {{"a", {1, 2}}}, .mesh_file = "print"};
  samples.add_bytes("joining.api_settings", api.shared_settings());
}

/// Keeps the last datagram.
struct Tap : Outlet {
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    bytes.resize(size);
    return bytes;
  }
  Bytes bytes;
};

/// Their headers, keys and cipher.
void add_datagrams(Samples& samples) {
  Tap tap;
  const auto file = std::make_shared<Mesh>(mesh());
  for (const RelayId from : {kOne, kJoined}) {
    Trunks trunks(file, {from, kControlPort}, kSecret, tap, Life{1});
    trunks.introduce(kTwo, Life{2});
    trunks.send({kTwo, kControlPort},
                encode(control::kMessageVersion, control::Message{control::Settled{kMatch}}));
    trunks.flush({});
    samples.add_bytes(is_joined(from) ? "datagram.trunk_of_joined" : "datagram.trunk", tap.bytes);
  }
  Random random(kSecret);
  joining::post({1, kSecret, joining::Removed{}}, file->relays[0].address, random, tap);
  samples.add_bytes("datagram.envelope", tap.bytes);
  joining::bounce({1, true}, {}, tap, kSecret);
  samples.add_bytes("datagram.bounce", tap.bytes);
}

}  // namespace

Mesh mesh() {
  const Address address = Address::from_v4({10, 0, 0, 1}, 7000);
  return {.secret = kSecret,
          .seats = 5,
          .sites = {{"a", true, true, "label"}, {"b"}},
          .relays = {{kOne, "one", 0, 2, address, address.plus_ports(10), false, true, false, "url"},
                     {kTwo, "two", 1, 3, address.plus_ports(20), address.plus_ports(30), false, false, true},
                     {kJoined, "three", 1, 4, address.plus_ports(40), address.plus_ports(50), true, false,
                      false, "", 5}},
          .other_secret = counting_from<Secret>(0x70),
          .retention_s = 6,
          .expired_through_s = 7,
          .games = {kGame},
          .api_settings = payload(),
          .limits_tokens = true,
          .signing_key = counting_from<Secret>(0x90),
          .hide_seats = true,
          .format = kFirstFormat};
}

void add_control_messages(Samples& samples) {
  using namespace control;
  const store::Copy copy{kMatch, payload(), true, 1, false};
  const store::Copy mark{kMatch, {}, true, 1, true, GameTag{2}};
  const recording::Label label{kMatch, {1, 2}, true};
  const LogMark log_mark{kOne, 1, 2};
  const EndingsPage page{{{kMatch, true, EndReason::kAbandoned, {5}, "reference", "game"}},
                         log_mark,
                         true,
                         false,
                         true,
                         false,
                         {log_mark},
                         true};
  const report::Details::Live live{whereabouts(),
                                   "reference",
                                   {4},
                                   {{"ada", true, result().players[0].figures, false}},
                                   {"a"},
                                   "game",
                                   5,
                                   kGame,
                                   6,
                                   result().reigns};
  const report::Obeyed::Terms terms{2, 3, 60, 4, kSecretMark, 5, {"a"}, {"game", kGame, 6}};
  const Custody::Legacy legacy{Roster::of(mesh()), true, false, true, {{kOne, 5}}};
  const Inspection inspection{2,
                              3,
                              true,
                              "debt",
                              relay_load(),
                              4,
                              "trouble",
                              5,
                              false,
                              6,
                              7,
                              8,
                              9,
                              10,
                              11,
                              {12, 13},
                              14,
                              15,
                              {{"a", 16, 17, 18}},
                              {whereabouts()},
                              true,
                              {{1, 19, kMatch, {20}, kOne}},
                              StatesPage{{"game", kGame, {21}, {22}, {23}}, 24, payload(), {25}}};
  samples.add_kinds<control::Message>(
      "control", {{"Probe", Probe{full_beacon(), true, 21, {22}}},
                  {"BareProbe", Probe{}},
                  {"Echo", Echo{full_beacon(), 21, 22, 23, {{kOne, 24}}}},
                  {"Found", Found{3, spec(), true, Found::Patience::kForAnyDoubt, true, {"a"}, true}},
                  {"Founding", Founding{1, Founding::State::kNoRoom, whereabouts(), "why", Shortage::kHeirs}},
                  {"Announce", Announce{whereabouts(), true, "game", {kTwo}}},
                  {"Noted", Noted{kMatch, {2}, 3, true}},
                  {"Keep", Keep{copy, {label}}},
                  {"Kept", Kept{kMatch, 1, {kOne}}},
                  {"Settled", Settled{kMatch}},
                  {"Ask", Ask{1, kMatch, 2}},
                  {"Tell", Tell{2, Tell::Disk::kHeld, copy, whereabouts(), 4, 5, true, false, true,
                                whereabouts(), true, GameTag{6}}},
                  {"Visit", Visit{2, kMatch, true}},
                  {"Visited", Visited{1, live}},
                  {"Survey", Survey{2, 3, 4, 5, {6}, 7, true, 8, false, 9}},
                  {"Surveyed", Surveyed{1, 2, {{3, 4, 5}}, 6, legacy, {{"game", {kMatch}}}, true}},
                  {"Compare", Compare{1, {2, 16}, {3, digest_of(kMatch)}}},
                  {"Compared", Compared{1, {kMatch}, {2}, 3}},
                  {"Fetch", Fetch{1, {kMatch}}},
                  {"Fetched", Fetched{1, {copy, mark}, {kMatch}, 2}},
                  {"Absorbed", Absorbed{1, {{2, 3, 4}}}},
                  {"Inspect", Inspect{2, {kMatch, std::nullopt, 3}, 4, true}},
                  {"Inspected", Inspected{1, inspection}},
                  {"Vouch", Vouch{1, 2}},
                  {"Recording", recording::Message{recording::Lost{1}}},
                  {"Piece", recording::Piece{label, payload()}},
                  {"Deliver", Deliver{1, kMatch, order()}},
                  {"Obeyed", report::Obeyed{kOne, 1, Receipt{kKey, 7, {8}, 9}, terms, {kTwo}}},
                  {"ReadLog", ReadLog{3, log_mark, 4, true}},
                  {"LogRead", LogRead{3, page, true}},
                  {"Detour", Detour{kOne, kTwo, payload()}},
                  {"AskDates", AskDates{1, {kMatch}}},
                  {"Dates", Dates{1, 2, {{kMatch, 3, store::Dating::kCopiedMark, 4}}}},
                  {"Take", Take{2, 3, 4, 5, true}},
                  {"Taken", Taken{2, 3, 4, true, false, {5, 6, 7, 8}}},
                  {"CellMap", CellMap{1, {2, 3}, {4}, {{kOne, 5}}}},
                  {"ReadBuild", ReadBuild{kGame, 1}},
                  {"BuildPart", BuildPart{kGame, 0, 1, 2, payload(), sign(kSecret, statement_on(kGame))}},
                  {"PutKeyRow", PutKeyRow{1, 2, kKey, 3, key_binding()}},
                  {"KeyRows", KeyRows{2, 4, true, 3, key_binding(), {5}}},
                  {"Unwanted", Unwanted{kMatch}}});
  samples.add_kinds<OrderOutcome>(
      "outcome", {{"Receipt", Receipt{kKey, 1, {2}, 3}}, {"Refusal", OrderRefusal::kNoRepeat}});
  samples.add("stored.binding", key_binding());
  // Relays that reckoned these differently would look for a result in different places.
  const Homes homes(mesh());
  samples.add_bytes("homes", encode(homes.layout(), homes.key(), slot_of(kMatch),
                                    std::vector(homes.of(kMatch).begin(), homes.of(kMatch).end())));
  add_recording_messages(samples);
  add_joining_messages(samples);
  add_datagrams(samples);
}

}  // namespace tw::golden
