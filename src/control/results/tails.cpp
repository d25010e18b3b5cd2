#include "control/results/tails.h"

namespace tw::control {

using recording::Label;
using recording::Piece;

namespace {

std::vector<Label> labels_of(const std::vector<Piece>& tail) {
  std::vector<Label> labels(tail.size());
  std::ranges::transform(tail, labels.begin(), &Piece::label);
  return labels;
}

bool is_too_long(const std::vector<Piece>& tail) {
  std::size_t bytes = 0;
  for (const Piece& piece : tail) bytes += piece.frame.size();
  return bytes > Tails::kBytesMax;
}

}  // namespace

std::vector<Piece> Tails::of(const MatchId& match) {
  std::vector<Piece> tail;
  for (const Label& label : outbox_.unplaced(match)) tail.push_back(outbox_.find(label).value());
  return tail;
}

void Tails::leave_here(std::vector<Piece>& tail) {
  if (tail.empty() || is_joined(context_.self)) return;
  const MatchId match = tail.front().label.match;
  if (const auto written = written_.find(match); written != written_.end())
    std::erase_if(tail, [&](const Piece& piece) { return written->second.contains(piece.label); });
  if (!tail.empty() && leaving_.insert(match).second)
    write(store::PutAll{{}, tail}, [this, match](const store::Answer&) { leaving_.erase(match); });
}

void Tails::send(const std::vector<RelayId>& homes, const store::Copy& copy, Haste haste) {
  std::vector<Piece> tail = of(copy.match);
  const bool overdue = haste != Haste::kNone;
  if (overdue || is_too_long(tail) || !outbox_.has_room_to_hold()) leave_here(tail);
  if (is_too_long(tail)) {
    if (haste != Haste::kResultFirst) return;
    tail.clear();
  }
  const Keep keep{copy, haste == Haste::kResultFirst ? std::vector<Label>{} : labels_of(tail)};
  for (const RelayId home : homes) {
    for (const Piece& piece : tail) {
      if (home == context_.self || outbox_.may_send(piece.frame.size())) detours_.ask(home, piece, overdue);
    }
    detours_.ask(home, keep, overdue);
  }
}

void Tails::on(Piece piece) {
  if (context_.handing_over) return;
  const MatchId match = piece.label.match;
  outbox_.hold(std::move(piece));
  const auto early =
      std::ranges::find(early_, match, [](const auto& each) { return each.second.copy.match; });
  if (early != early_.end()) on(early->first, early->second);
}

void Tails::on(RelayId from, Keep keep) {
  std::erase_if(early_, [&](const auto& each) { return each.second.copy.match == keep.copy.match; });
  std::vector<Piece> tail;
  for (const Label& label : keep.tail) {
    if (std::optional<Piece> piece = outbox_.find(label)) tail.push_back(*std::move(piece));
  }
  if (tail.size() == keep.tail.size()) return take_(from, {std::move(keep.copy), std::move(tail)});
  if (early_.size() == kEarlyMax) early_.pop_front();
  early_.emplace_back(from, std::move(keep));
}

Context::Then Tails::noting(const std::vector<Piece>& tail, Context::Then then) {
  if (tail.empty()) return then;
  return [this, labels = labels_of(tail), then = std::move(then)](store::Answer answer) {
    std::set<Label>& written = written_[labels.front().match];  // A write that failed may yet have happened.
    if (std::holds_alternative<store::Done>(answer)) written.insert(labels.begin(), labels.end());
    then(std::move(answer));
  };
}

void Tails::recall(std::vector<Piece> pieces) {
  for (const Piece& piece : pieces) written_[piece.label.match].insert(piece.label);
  outbox_.recall(std::move(pieces));
}

bool Tails::may_have_last_copy() const {
  return !outbox_.has_recalled() || std::ranges::any_of(written_, [&](const auto& tail) {
    return outbox_.has_unsafe_piece_of(tail.first);
  });
}

void Tails::beat() {
  if (!outbox_.has_recalled()) return;
  std::erase_if(written_, [&](const auto& entry) {
    if (!outbox_.unplaced(entry.first).empty()) return false;
    context_.on_disk(store::DropTail{entry.first},
                     [](const store::Answer&) {});  // Or else the next run does.
    return true;
  });
}

}  // namespace tw::control
