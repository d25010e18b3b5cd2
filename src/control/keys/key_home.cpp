#include "control/keys/key_home.h"

namespace tw::control {

bool KeyHome::may_answer(const PutKeyRow& put) const {
  const Slot slot = slot_of(row_id(put.key, put.rank));
  return put.layout == context_.homes.layout() && context_.homes.includes(slot, context_.self) &&
         repair_.may_vote(slot);
}

/// A claim names our run, so one that repair brought is never granted: a lost disk may have granted another.
Bytes KeyHome::row_for(RelayId from, const PutKeyRow& put) const {
  return put.binding ? encode(*put.binding) : encode(kClaimMark, from, put.question, context_.run);
}

void KeyHome::on(RelayId from, const PutKeyRow& put) {
  if (!may_answer(put) || !writing_.emplace(from, put.question).second) return;
  const MatchId id = row_id(put.key, put.rank);
  context_.on_disk(store::Put{{id, row_for(from, put), true}}, [](const store::Answer&) {});
  const IdRange range{word_at(id, 0) >> (64 - IdRange::kBitsMax), IdRange::kBitsMax};
  // All three go in one batch, since each further one waits for others' syncs.
  const auto listed = std::make_shared<std::optional<std::vector<MatchId>>>();
  context_.on_disk(store::List{range}, [listed](const store::Answer& answer) {
    if (const auto* const ids = std::get_if<store::Ids>(&answer)) *listed = ids->ids;
  });
  // A repeat is nearly always answered by the first ballot's binding.
  const std::vector<MatchId> likely{id, row_id(put.key, put.rank == 1 ? 0 : 1)};
  context_.on_disk(store::Get{likely}, [this, from, put, listed, likely](const store::Answer& answer) {
    writing_.erase({from, put.question});
    if (!*listed) return;
    KeyRows rows{put.question};
    for (const MatchId& row : **listed) {
      if (row != row_id(put.key, rank_of(row))) continue;
      rows.top = rank_of(row);
      if (is_binding(rows.top)) rows.bound = rows.top;
    }
    const MatchId bound = row_id(put.key, rows.bound);
    if (rows.bound == 0 || std::ranges::count(likely, bound) != 0) return tell(from, put, rows, answer);
    context_.on_disk(store::Get{{likely.front(), bound}},
                     [this, from, put, rows](const store::Answer& read) { tell(from, put, rows, read); });
  });
}

void KeyHome::tell(RelayId from, const PutKeyRow& put, KeyRows rows, const store::Answer& read) {
  const auto* const found = std::get_if<store::Copies>(&read);
  if (found == nullptr || !may_answer(put)) return;
  const MatchId asked = row_id(put.key, put.rank);
  const std::vector<store::Copy>& held = found->copies;
  const auto own = std::ranges::find(held, asked, &store::Copy::match);
  rows.granted = own != held.end() && own->result == row_for(from, put);
  if (rows.bound != 0) {
    const auto bound = std::ranges::find(held, row_id(put.key, rows.bound), &store::Copy::match);
    if (bound == held.end()) return;
    rows.binding = decode<Binding>(bound->result);
    if (!rows.binding && !bound->expired()) return;  // It is of a newer release.
  }
  const Custody& custody = context_.custody;
  for (const RelayId home : context_.homes.of(asked))
    rows.stints.push_back(home == context_.self ? custody.standing().stint : custody.stint_of(home));
  detours_.answer(from, rows);
}

}  // namespace tw::control
