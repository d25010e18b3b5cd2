#include "control/drain_proof.h"

#include <fmt/format.h>

namespace tw::control {

void DrainProof::Account::take(Debt fresh) {
  if (fresh.progress != debt.progress) stalled_for = {};
  unread_for = fresh.own_reads != debt.own_reads ? Duration{} : unread_for + kBeat;
  debt = std::move(fresh);
}

bool DrainProof::Account::is_hopeless(MeshStop::Verdict stop) const {
  const bool nobody_is_left = stop == MeshStop::Verdict::kUnsure && debt.own_reads > 0 && !debt.owed.empty();
  return nobody_is_left || is_unreadable() || stalled_for > (debt.in_vain ? kPatienceInVain : kPatience);
}

std::string DrainProof::owed_in(const Account& account) const {
  if (account.is_unreadable()) return fmt::format("its own disk, to read its {}", account.file);
  if (settled_at_ == kNever || account.debt.confirmed_at >= settled_at_) return account.debt.owed;
  return fmt::format("a last check that other relays still have its {}", account.file);
}

bool DrainProof::beat(MeshStop::Verdict stop) {
  const bool owes_its_disk = !is_joined(context_.self) && stop != MeshStop::Verdict::kCertain;
  const bool alone = stop != MeshStop::Verdict::kNone || recorder_.is_last_to_leave();
  accounts_[0].take(recorder_.debt_of_pieces(alone));
  if (owes_its_disk) {
    accounts_[1].take(recorder_.hand_over.beat(alone));
    accounts_[2].take(results_.beat());
  }
  const std::span accounts = std::span(accounts_).first(owes_its_disk ? accounts_.size() : 1);
  const bool settled =
      std::ranges::all_of(accounts, [](const Account& each) { return each.debt.owed.empty(); });
  settled_at_ = settled ? std::min(settled_at_, context_.now) : kNever;

  debt_.clear();
  bool hope = false;
  for (Account& account : accounts) {
    const std::string owed = owed_in(account);
    if (owed.empty()) continue;
    debt_ += (debt_.empty() ? "" : ", and ") + owed;
    account.stalled_for += kBeat;
    hope = hope || !account.is_hopeless(stop);
  }
  if (!hope && !debt_.empty() && !std::exchange(said_stuck_, true)) {
    context_.host.log(ControlHost::Severity::kWarning,
                      fmt::format("drain_stuck waited_for=\"{}\" advice=\"keep this disk\"", debt_));
  }
  return !hope;
}

void DrainProof::suspend() {
  settled_at_ = kNever;
  debt_.clear();
}

}  // namespace tw::control
