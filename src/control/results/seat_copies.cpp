#include "control/results/seat_copies.h"

#include <set>

#include "control/results/receipt_pages.h"

namespace tw::control {
namespace {

/// By then the seat has offered it again.
constexpr Duration kWaitForOthers = 1500ms;

}  // namespace

void SeatCopies::on(const report::Unsaved& unsaved) {
  // Copies on two removed relays would make it saved by their old file.
  if (open_.size() >= kOpenMax || context_.may_be_removed()) return;
  const MatchId& match = unsaved.result.match;
  const Question question = context_.new_question();
  open_.emplace(question, Guest{match});
  std::vector<store::Copy> copies = receipt_pages_of(unsaved.result);
  copies.push_back({match, pack_result(unsaved.result)});
  tails_.write(store::PutAll{std::move(copies), tails_.of(match)},
               [this, question, match, seats = unsaved.seats](const store::Answer& answer) {
                 if (!std::holds_alternative<store::Done>(answer)) return void(open_.erase(question));
                 open_.at(question).forget_at = context_.now + kWaitForOthers;
                 ask_other_sites(question, match, seats);
               });
}

void SeatCopies::ask_other_sites(Question question, const MatchId& match, const std::vector<RelayId>& seats) {
  std::set<RelayId> holders(seats.begin(), seats.end());
  holders.insert(context_.homes.of(match).begin(), context_.homes.of(match).end());
  const bool lone_site = context_.mesh->group_size() == 1;
  for (const RelayId id : holders) {
    const Relay* const relay = context_.mesh->find(id);
    if (relay != nullptr && id != context_.self && (lone_site || relay->site != context_.me().site))
      detours_.ask(id, Ask{question, match, context_.homes.layout()}, true);
  }
}

bool SeatCopies::take(const Tell& tell) {
  const auto guest = open_.find(tell.question);
  if (guest == open_.end()) return false;
  if (tell.disk == Tell::Disk::kHeld) {
    const MatchId match = open_.extract(guest).mapped().match;
    context_.host.order(context_.me().port_for(match), order::SeatCopy{match});
  }
  return true;
}

void SeatCopies::beat() {
  std::erase_if(open_, [&](const auto& guest) { return context_.now >= guest.second.forget_at; });
}

}  // namespace tw::control
