#include <nlohmann/json.hpp>

#include "api/json.h"
#include "lab/check/rules.h"

namespace tw::check {
namespace {

using Status = history::ResultAnswer::Status;

/// An answer is timed by when it was asked for, and a "saved" may be given this much later.
constexpr Duration kAnswerSlack = 5s;

/// As the API gives it, with U+FFFD for bytes that are not UTF-8.
std::string as_text(const std::string& outcome) {
  return nlohmann::json::parse(api::to_text(outcome)).get<std::string>();
}

}  // namespace

bool same_outcome(const std::string& one, const std::string& other) {
  if (one == other || as_text(one) == other || one == as_text(other)) return true;
  const auto value = nlohmann::json::parse(one, nullptr, false);
  return !value.is_discarded() && value == nlohmann::json::parse(other, nullptr, false);
}

void check_saving(const Facts& facts, Notebook& notebook) {
  if (facts.saved.empty()) return;
  const SavedClaim& first = facts.saved.front();
  Instant known_saved = kNever;
  for (const SavedClaim& claim : facts.saved) {
    known_saved = std::min(known_saved, claim.at + (claim.by_api ? kAnswerSlack : 0s));
    // Players are not shown a broken game's report, so it is compared only between those who are.
    const auto told = std::ranges::find(facts.saved, claim.by_api, &SavedClaim::by_api);
    const SavedClaim& peer = claim.reason == EndReason::kGameFault ? *told : first;
    if (claim.reason == first.reason && claim.final_tick == first.final_tick &&
        same_outcome(claim.outcome, peer.outcome)) {
      continue;
    }
    notebook.broken(Promise::kSavedAndResumed, "the result changed from {} at tick {} to {} at tick {}",
                    first.outcome, first.final_tick, claim.outcome, claim.final_tick);
  }
  for (const history::ResultAnswer& answer : facts.history.answers) {
    if (answer.status == Status::kSaved && answer.sites && *answer.sites < 2) {
      notebook.broken(Promise::kSavedAndResumed, "it was called saved while {} sites had it", *answer.sites);
    }
    const bool denied = answer.status == Status::kNoSuchResult || answer.status == Status::kPresumedLost;
    if (denied && answer.asked > known_saved) {
      notebook.broken(Promise::kSavedAndResumed, "the API denied the result {} ms after it was called saved",
                      to_ms(answer.asked - first.at));
    }
  }
}

}  // namespace tw::check
