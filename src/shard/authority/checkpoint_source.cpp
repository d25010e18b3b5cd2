#include "shard/authority/checkpoint_source.h"

namespace tw {
namespace {

using checkpoint::Part;

/// Longer than any standby waits between two checkpoints.
constexpr Duration kForgottenAfter = 5s;
constexpr int kPartsPerTickMax = 32;

std::uint16_t part_count(const Bytes& frame) {
  return static_cast<std::uint16_t>((frame.size() + Part::kBytesMax - 1) / Part::kBytesMax);
}

}  // namespace

void CheckpointSource::receive(SeatId from, const checkpoint::Ask& ask, Instant now) {
  auto standby = std::ranges::find(standbys_, from, &Standby::id);
  if (standby == standbys_.end()) {
    if (standbys_.size() == kSeatsMax) return;
    standby = standbys_.insert(standby, {from, now});
  }
  standby->asked_at = now;
  standby->primed_words = ask.primed_words;
  const checkpoint::Name& last = standby->name;
  if (standby->wants_new) return;
  if (ask.held < last.index && (last.base == LogIndex{} || ask.held <= last.base)) {
    if (standby->owed.empty()) owe(*standby, ask.receiving == last.index ? ask.parts : ByteView{});
    return;
  }
  if (ask.held != last.index) standby->state.clear();
  standby->wants_new = true;
  standby->owed.clear();
}

void CheckpointSource::written(const Referee& referee, Epoch epoch, LogIndex index) {
  const Instant now = context_.host.now();
  std::erase_if(standbys_, [&](const Standby& standby) { return now - standby.asked_at > kForgottenAfter; });
  for (Standby& standby : standbys_) send(standby);
  ledger_.clear();
  if (referee.aborted() || std::ranges::none_of(standbys_, &Standby::wants_new)) return;
  epoch_ = epoch;
  index_ = index;
  Writer{ledger_}(referee.ledger());
}

bool CheckpointSource::owes_one() const {
  return std::ranges::any_of(standbys_, [&](const Standby& standby) { return is_owed_one(standby); });
}

bool CheckpointSource::is_owed_one(const Standby& standby) const {
  return standby.wants_new && !ledger_.empty() && standby.name.index < index_ && trunk_admits(standby);
}

void CheckpointSource::send_one(const Referee& referee) {
  const std::optional<ByteView> state = referee.sealed_state();
  if (!state) return ledger_.clear();
  Standby& standby = *std::ranges::find_if(standbys_, [&](const Standby& each) { return is_owed_one(each); });
  standby.name = {epoch_, index_, standby.state.empty() ? LogIndex{} : standby.name.index};
  ByteView ledger = ledger_;
  const auto primer = referee.primer().words() > standby.primed_words ? referee.primer() : Primer{};
  const ByteView frame = context_.packer.pack(context_.host, standby.state, *state, primer, Rest{ledger});
  standby.frame.assign(frame.begin(), frame.end());
  standby.wants_new = false;
  owe(standby, {});
  ++context_.counters.checkpoints_sent;
  send(standby);
}

void CheckpointSource::owe(Standby& standby, ByteView parts_held) {
  for (std::uint16_t part = part_count(standby.frame); part-- > 0;) {
    if (part / 8U >= parts_held.size() || (parts_held[part / 8] >> part % 8 & 1) == 0)
      standby.owed.push_back(part);
  }
}

void CheckpointSource::send(Standby& standby) {
  for (int sent = 0; sent < kPartsPerTickMax && !standby.owed.empty() && trunk_admits(standby); ++sent) {
    const std::uint16_t number = standby.owed.back();
    standby.owed.pop_back();
    const ByteView rest = ByteView{standby.frame}.subspan(number * Part::kBytesMax);
    const Part part{standby.name, number, part_count(standby.frame),
                    rest.first(std::min(rest.size(), Part::kBytesMax))};
    context_.egress.send(standby.id.relay, match_, Traffic::kBulk,
                         checkpoint::Message{standby.id.token, self_, part});
  }
}

bool CheckpointSource::trunk_admits(const Standby& standby) const {
  return context_.egress.admits(standby.id.relay, match_, Traffic::kBulk, Part::kBytesMax);
}

}  // namespace tw
