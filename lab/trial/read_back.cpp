#include "lab/trial/read_back.h"

#include <fmt/format.h>

#include "api/match_json.h"
#include "lab/trial/api_forms.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

constexpr Duration kReadRetryPause = 300ms;
/// A home that has just restarted answers "unavailable" until it has caught up.
constexpr Duration kPatience = 8s;

}  // namespace

ReadBack::ReadBack(const std::vector<MatchId>& matches, Backend& backend, Directory& monitor, Filing& archive)
    : backend_(backend),
      monitor_(monitor),
      archive_(archive),
      open_(matches.size()),
      progressed_(net::now()) {
  for (const MatchId& match : matches) due_.emplace(progressed_, Reading{match});
}

void ReadBack::poll(Instant now) {
  while (!due_.empty() && due_.begin()->first <= now)
    ask(std::move(due_.extract(due_.begin()).mapped()), now);
}

void ReadBack::add_to(TrialTotals& totals) const {
  totals.saved = saved_;
  for (const auto& [reason, matches] : broken_) {
    totals.mishaps.push_back(fmt::format("the game broke: {} of {} results say {}, such as match {}'s",
                                         matches.size(), saved_, api::name_of(reason),
                                         to_string(matches.front())));
  }
}

std::vector<std::string> ReadBack::unread(const std::set<MatchId>& never_saved) const {
  std::map<std::pair<bool, std::string>, std::vector<MatchId>> kinds;
  for (const auto& [match, answer] : unread_) kinds[{never_saved.contains(match), answer}].push_back(match);
  std::vector<std::string> sentences;
  sentences.reserve(kinds.size());
  for (const auto& [kind, matches] : kinds) {
    sentences.push_back(fmt::format("{} results that {} were not read back, such as match {}'s: {}",
                                    matches.size(),
                                    kind.first ? "were never called saved" : "WERE CALLED SAVED",
                                    to_string(matches.front()), kind.second));
  }
  return sentences;
}

void ReadBack::ask(Reading reading, Instant now) {
  const MatchId match = reading.match;
  backend_.call(
      Backend::Queue::kChanges, monitor_.any_healthy(),
      [match](api::Client& client) { return client.result(match); },
      [this, reading = std::move(reading), now](const api::Answer& answer) mutable {
        const Instant answered = net::now();
        reading.answers.push_back(read_result_answer(answer, now));
        if (answer.ok()) {
          ++saved_;
          if (answer.body.value("checked", false)) ++checked_;
          if (const EndReason reason = reading.answers.back().reason; game_broke(reason))
            broken_[reason].push_back(reading.match);
          progressed_ = answered;
        } else if (answer.status / 100 != 4 && answered - progressed_ < kPatience) {
          due_.emplace(answered + kReadRetryPause, std::move(reading));
          return;
        } else {
          unread_[reading.match] = answer.status == 0 ? "no answer" : answer.code();
        }
        archive_.amend(reading.match, std::move(reading.answers));
        --open_;
      });
}

}  // namespace tw::lab
