#include "lab/fleet/inquest.h"

#include "crypto/keys.h"
#include "net/clock.h"

namespace tw::lab::fleet {
namespace {

constexpr Duration kLookUpPeriod = 15s;
constexpr std::size_t kWitnessesMax = 3;

std::vector<std::string> seats_in(const api::Answer& answer) {
  std::vector<std::string> seats;
  for (const api::Json& seat : answer.body.value("seats", api::Json::array()))
    seats.push_back(seat.value("relay", ""));
  return seats;
}

std::string gist_of(const api::Answer& answer) {
  return answer.ok() ? answer.body.value("state", "saved") : answer.code() + ": " + answer.message();
}

}  // namespace

void Inquest::follow(const std::vector<MatchId>& created, Instant now) {
  for (; followed_ < created.size(); ++followed_) due_.emplace_back(now + kLookUpPeriod, created[followed_]);
  for (; !due_.empty() && due_.front().first <= now; due_.pop_front()) look_up(due_.front().second);
}

void Inquest::look_up(const MatchId& match) {
  backend_.call(
      Backend::Queue::kReads, doors_.any_healthy(),
      [match](api::Client& client) { return client.look_up(match); },
      [this, match](const api::Answer& answer) {
        if (answer.body.value("state", "") == "saved") return void(seats_.erase(match));
        if (std::vector<std::string> seats = seats_in(answer); !seats.empty())
          seats_[match] = std::move(seats);
        due_.emplace_back(net::now() + kLookUpPeriod, match);
      });
}

void Inquest::hold(Unsaved& unsaved) {
  const MatchId match = parse_match_id(unsaved.match).value_or(MatchId{});
  for (const RelayId home : homes_.of(match))
    unsaved.homes.push_back(std::ranges::find(mesh_.relays, home, &RelayEntry::id)->name);
  unsaved.last_seats = seats_.contains(match) ? seats_.at(match) : unsaved.first_seats;

  const std::vector<RelayNumber> witnesses = doors_.healthy();
  for (const RelayNumber relay : std::span(witnesses).first(std::min(witnesses.size(), kWitnessesMax))) {
    for (const auto& [what, call] :
         {std::pair("match", &api::Client::look_up), std::pair("result", &api::Client::result)}) {
      ++calls_open_;
      backend_.call(
          Backend::Queue::kChanges, relay,
          [match, call = call](api::Client& client) { return (client.*call)(match); },
          [this, &unsaved, relay, what = what](const api::Answer& answer) {
            --calls_open_;
            unsaved.answers[mesh_.relays[relay].name][what] = gist_of(answer);
            if (std::vector<std::string> seats = seats_in(answer); !seats.empty())
              unsaved.last_seats = std::move(seats);
          });
    }
  }
}

}  // namespace tw::lab::fleet
