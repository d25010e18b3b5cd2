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
  context_.on_disk(store::List{range}, [this, from, put](const store::Answer& answer) {
    writing_.erase({from, put.question});
    const auto* const listed = std::get_if<store::Ids>(&answer);
    if (listed != nullptr && may_answer(put)) tell(from, put, listed->ids);
  });
}

void KeyHome::tell(RelayId from, const PutKeyRow& put, const std::vector<MatchId>& listed) {
  KeyRows rows{put.question};
  for (const MatchId& id : listed) {
    if (id != row_id(put.key, rank_of(id))) continue;
    rows.top = rank_of(id);
    if (is_binding(rows.top)) rows.bound = rows.top;
  }
  const MatchId asked = row_id(put.key, put.rank);
  const auto finish = [this, from, put, asked, rows](const store::Answer& answer) mutable {
    const auto* const found = std::get_if<store::Copies>(&answer);
    if (found == nullptr || !may_answer(put)) return;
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
  };
  context_.on_disk(store::Get{{asked, row_id(put.key, rows.bound)}}, finish);
}

}  // namespace tw::control
