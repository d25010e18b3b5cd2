// What is kept of a match: its recording, its ending in the feed, and its result until that expires.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {
namespace {

using nlohmann::json;

// Standbys send what is lacking two seconds after the authority.
constexpr Time kRecordingSettles = 3s;
// For a reload, and for the homes' times of saving to differ.
constexpr Time kExpirySlack = 2s;
constexpr Time kCalendarStep = 1s;  // Homes count ages in whole seconds.

bool recording_may_be_lost(const Case& c, Time by) {
  return std::ranges::any_of(c.record.episodes, [&](const Episode& episode) {
    if (episode.began > by || episode.ended < c.match.creation.asked) return false;
    return (episode.loses_disk && episode.while_mending) ||
           (episode.kills * 2 >= c.seats() && episode.began < c.saved_at + kRecordingSettles);
  });
}

bool says_expired(const Answer& answer) {
  return answer.body.find("result_expired") != std::string::npos;
}

// Each home counts from when it stored its copy. A fault sends the third copy to another home, later.
Time stored_by(const Case& c) {
  Time latest = std::max(c.saved_at, c.record.upgraded_at);
  for (const Episode& episode : c.episodes) {
    if (episode.began <= c.saved_at + 1s && episode.ended >= c.saved_at - 1s)
      latest = std::max(latest, episode.ended + kExpirySlack);
  }
  return latest;
}

}  // namespace

void check_recording(Case& c) {
  for (const Answer& download : c.match.downloads) {
    const auto evidence = [&] { return describe(download); };
    if (download.status == 200) {
      const json replay = json::parse(download.body, nullptr, false);
      c.require("recording-replays",
                replay.is_object() && replay.value("verified", false) &&
                    (c.result == nullptr || replay.at("result") == json::parse(c.result->body)),
                evidence);
    }
    if (says_expired(download) || !(download.last_word || code_of(download).starts_with("recording_")))
      continue;
    if (!recording_may_be_lost(c, download.answered)) {
      c.require("recording-is-whole", download.status == 200, evidence);
    } else if (download.last_word) {
      // For half a minute after a home starts, it takes a short recording to be still growing.
      c.require("short-recording-says-so",
                download.status == 200 || code_of(download) == "recording_incomplete" ||
                    code_of(download) == "not_finished",
                evidence);
      if (download.status != 200) c.count("downloads refused as incomplete, with cause");
    }
  }
}

void check_endings(Case& c) {
  const json result = c.result != nullptr ? json::parse(c.result->body) : json();
  Time first = kNever;
  Time first_true = kNever;
  for (const Ending& ending : c.match.endings) {
    const json entry = json::parse(ending.entry);
    const bool is_lost = entry.at("reason") == "presumed_lost";
    const auto agrees = [&](const char* key) { return entry.at(key) == result.at(key); };
    const auto evidence = [&] {
      return fmt::format("the feed gave {} at {:.3f} s", ending.entry, seconds(ending.at));
    };
    c.require("ending-is-true",
              is_lost
                  ? c.may_be_lost(ending.at)
                  : c.result == nullptr || (agrees("reason") && agrees("reference") && agrees("final_tick")),
              evidence);
    if (!is_lost && first_true != kNever) {
      c.require("endings-repeat-only-in-faults", c.overlaps_episode({first_true - 5s, ending.at}, is_any),
                evidence);
    }
    first = std::min(first, ending.at);
    if (!is_lost) first_true = std::min(first_true, ending.at);
  }
  for (const Span& wait : c.record.feed_waits) {
    if (c.match.creation.answered > wait.began) continue;
    const bool is_saved = c.saved_at < wait.began;
    // A birth is promised to be on a disk only if a disk had room, and was kept.
    if (!is_saved && c.overlaps_episode({c.match.creation.asked, c.match.creation.answered + 1500ms},
                                        [](const Episode& episode) { return episode.loses_disk; }))
      continue;
    c.require(is_saved ? "feed-misses-no-result" : "feed-misses-no-loss",
              (is_saved ? first_true : first) <= wait.ended && c.record.feed_misses == 0, [&] {
                return fmt::format("created at {:.3f} s, and not in the feed by {:.3f} s",
                                   seconds(c.match.creation.answered), seconds(wait.ended));
              });
  }
}

void check_retention(Case& c) {
  const Span& in_force = c.record.retention_in_force;
  const Time ended_after = std::max(c.match.creation.asked, c.made_after(c.newest.node)) - kCalendarStep;
  const Answer* expired = nullptr;
  for (const Answer& answer : c.match.answers) {
    if (says_expired(answer) && (expired == nullptr || answer.answered < expired->answered))
      expired = &answer;
  }
  for (const Answer& answer : c.match.answers) {
    const auto evidence = [&] {
      return fmt::format("{}; it was called saved at {:.3f} s, for {:.3f} s{}", describe(answer),
                         seconds(c.saved_at), seconds(c.record.retention),
                         expired != nullptr ? "; " + describe(*expired) : "");
    };
    if (says_expired(answer)) {
      c.require("expires-no-sooner",
                answer.answered > in_force.began && std::min(answer.answered, in_force.ended + kExpirySlack) >
                                                        ended_after + c.record.retention,
                evidence);
    }
    if (expired != nullptr && answer.asked > expired->answered) {
      c.require("expired-never-returns", says_expired(answer) || answer.status == 0 || answer.status == 503,
                evidence);
    }
    if (answer.last_word && answer.asked > in_force.began + kExpirySlack &&
        std::min(answer.asked, in_force.ended) > stored_by(c) + c.record.retention + kExpirySlack) {
      c.require("expired-says-so", says_expired(answer), evidence);
    }
  }
}

}  // namespace audit
