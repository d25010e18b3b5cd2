// What shards say to each other.
#include "group/snapshot.h"
#include "shard/peers/brief_forms.h"
#include "spectate/letters.h"
#include "tests/format/samples.h"
#include "trunk/aliases.h"

namespace tw::golden {
namespace {

constexpr SeatToken kToken{0xa1a2a3a4a5a6};
constexpr SeatToken kOtherToken{0xb1b2b3b4b5b6};
const BlobPart kBlobPart{BlobPart::kBytesMax + kPayload.size(), 1, kPayload};
const BlobReceipt kBlobReceipt{1, 2, kPayload};

Seating joint_seating() {
  return {{1}, {{kOne, kToken}}, {{kTwo, kOtherToken}}, SeatId{kJoined, kToken}};
}

void add_seat_messages(Samples& samples) {
  using namespace seat;
  const Heading heading{{1}, 2, true, kToken};
  const RecordRun run{{{3}, {4}}, kPayload};
  const Release release{{5}, {6}, Release::Cause::kTrouble, {{{{1, true}, {2, false}}}}, HandoffWhy::kDrain};
  const Standing standing{kToken, {7}, release, {{8}, {9}}, {10}, {11}};
  samples.add_kinds<seat::Message>(
      "seat",
      {{"Append", Append{heading, -5, run}},
       {"Ack", Ack{{1}, 2, true, {3}, {true, true, 4, false, true, false, true, false, true}, Term{5, 6}}},
       {"SnapshotPart", SnapshotPart{heading, {3}, kBlobPart}},
       {"PartAck", PartAck{{3}, 4, {5}, kBlobReceipt}},
       {"Dismiss", Dismiss{{1}}},
       {"Resign", Resign{release, {kOne, kToken}}},
       {"Doubt", Doubt{standing, true, 12, 13, 14}},
       {"VoteRequest", VoteRequest{standing, true}},
       {"Vote", Vote{standing, run, 12}},
       {"Bequest", Bequest{release, kToken}},
       {"SheafWanted", SheafWanted{kToken, 3, 4, {5}, kBlobReceipt}},
       {"SheafPart", SheafPart{2, true, kBlobPart}}});
  Encoder encoder;
  samples.add_bytes("seat.BriefAppend", between::encode_to_seat(encoder, kToken, Append{{{3}, 2}, -1, run}));
  samples.add_bytes("seat.BriefAck", between::encode_to_seat(
                                         encoder, kToken, Ack{{1}, 2, false, {3}, {false, false, 4, true}}));
  samples.add("log.Record", Record{{2}, Record::Kind::kSeats, kPayload, true, 3});
  samples.add("log.Snapshot", Snapshot{{2}, {3}, joint_seating(), payload(), {4, {5, 6}}});
}

void add_letters(Samples& samples) {
  using namespace spectate;
  samples.add_kinds<decltype(Letter::body)>(
      "letter",
      {{"Want", Want{Want::Ask::kRewind, {3}, true}},
       {"Offer", Offer{true, false, true, true, false, false, true, {2}, {3}, {4}, {5}, 6, 7, {kOne}}},
       {"Reel", Reel{{1}, kPayload}},
       {"Fetch", Fetch{{3}, 4, kBlobReceipt}},
       {"Chunk", Chunk{{2}, kBlobPart}}});
  samples.add("letter", Letter{{kMatch, 1}, Reel{{2}, kPayload}});
}

}  // namespace

void add_shard_messages(Samples& samples) {
  using namespace between;
  const Up up{kMatch, 1, 2, ConnectionId{3}, 4, kPayload, 5};
  const Bytes recipients = encode(Recipient{1, 2});
  const Bytes items = encode(DownItem{0, true, kPayload, ByteView{kPayload}.first(1)});
  const Down down{kMatch, recipients, 3, items, 4};
  const Way way{kMatch, 2, 3, ConnectionId{4}, 5, true, kOne};
  samples.add_kinds<between::Message>(
      "shard", {{"ToSeat", ToSeat{kToken, seat::Dismiss{{1}}}},
                {"Invite", Invite{kMatch, kToken, kGame, "a", 3, true, 2}},
                {"Reply", between::Reply{kToken, true, kOtherToken}},
                {"Up", up},
                {"Down", down},
                {"Spectating", Spectating{kPayload}},
                {"Pulse", Pulse{1, 2, {3, 4}, PulseEcho{5, 6, 7}, 8, 9, true, false, true, 10}},
                {"Checkpoint", checkpoint::Message{kToken, kOtherToken, checkpoint::Verify{{1}}}},
                {"BypassUp", Bypass{kOne, kTwo, 6, up}},
                {"BypassDown", Bypass{kOne, kTwo, 6, down}},
                {"Vouch", Vouch{1}},
                {"Way", way},
                {"Spared", Spared{way}},
                {"InUse", InUse{way}},
                {"Knock", Knock{2, true}},
                {"Carried", Carried{{kOne, 2}, {kTwo, 3}, true, kPayload}},
                {"Call", Call{kMatch, kToken, 1}},
                {"Present", Present{kToken, 2, kOtherToken, {{3}, {4}}, joint_seating(), 5, true, {6}}},
                {"Slice", Slice{kToken, 1, kPayload, kBlobPart}},
                {"Sounding", Sounding{kMatch, 1}},
                {"Tempo", Tempo{{kMatch, 1}, 2, 3}}});
  samples.add_kinds<decltype(checkpoint::Message::body)>(
      "checkpoint", {{"Ask", checkpoint::Ask{{3}, {4}, kBlobReceipt, 5}},
                     {"Part", checkpoint::Part{{{2}, {3}, {4}}, kBlobPart}},
                     {"Verify", checkpoint::Verify{{1}}},
                     {"Verified", checkpoint::Verified{{2}, {3}, true, 4}}});
  samples.add("trunk.receipt", TrunkReceipt::of(1, 2, 3));
  samples.add("trunk.piece", Piece{1, 2, 3, kPayload});
  for (const auto form : {AliasMark::Form::kUses, AliasMark::Form::kDefines, AliasMark::Form::kConfirms,
                          AliasMark::Form::kWaits})
    samples.add("trunk.alias_" + std::to_string(static_cast<int>(form)), AliasMark{form, 4, 5, 6, 7});
  add_seat_messages(samples);
  add_letters(samples);
}

}  // namespace tw::golden
