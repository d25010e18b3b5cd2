#include "tests/audit/forgeries.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;
using Forgeries = std::map<std::string, Forgery>;

constexpr size_t kMid = 60;  // Far enough into a match that it has a past.

template <typename Item, typename Predicate>
Item& first(std::vector<Item>& items, Predicate fits) {
  return items.at(std::ranges::find_if(items, fits) - items.begin());
}

Connection& steady(Match& match) {
  return match.connections.at(0);
}

Answer& last_word(Match& match) {
  return first(match.answers, [](const Answer& answer) { return answer.last_word && answer.status == 200; });
}

// The nearest node at or above `node` that holds one of the steady player's inputs.
uint32_t steady_input(const Match& match, uint32_t node) {
  while (match.nodes[node].mark.kind != kInputMark || match.nodes[node].mark.player != 0) {
    node = match.nodes[node].parent;
  }
  if (node == 0) throw std::out_of_range("no input");
  return node;
}

Mark& confirmed_input(Match& match) {
  return match.nodes[steady_input(match, steady(match).confirmed.at(kMid).node)].mark;
}

uint32_t add_mark(Match& match, uint32_t parent, Mark mark) {
  match.nodes.push_back({parent, match.nodes[parent].depth + 1, 0, mark});
  return static_cast<uint32_t>(match.nodes.size() - 1);
}

// Changes one frame for everyone who saw it.
void republish(Match& match, Frame frame, uint32_t node) {
  for (Connection& connection : match.connections) {
    for (Frame& seen : connection.frames) {
      if (place_of(seen) == place_of(frame)) seen.node = node;
    }
  }
}

void rewrite_result(Match& match, const char* key, const json& value) {
  json result = json::parse(last_word(match).body);
  result[key] = value;
  for (Answer& answer : match.answers) {
    if (answer.call == Call::kResult && answer.status == 200) answer.body = result.dump();
  }
}

// Makes it a match that nobody was ever told is saved.
void never_save(Match& match) {
  match.answers = {last_word(match)};
  match.answers[0].status = 409;
  for (Connection& connection : match.connections) connection.closing = {};
}

void stall(Match& match, Time length) {
  Connection& connection = steady(match);
  const Time from = connection.confirmed.at(kMid).at;
  connection.stopped += length;
  connection.closing.at += length;
  for (Connection& any : match.connections) {
    for (Confirmed& confirmed : any.confirmed) confirmed.at += confirmed.at > from ? length : 0s;
  }
}

Forgeries of_states() {
  return {
      {"one-history",
       [](Record&, Match& m) { steady(m).confirmed.at(kMid).node = steady(m).confirmed.at(9).node; }},
      {"one-end", [](Record&, Match& m) { steady(m).confirmed.at(kMid).final = true; }},
      {"confirmed-rises",
       [](Record&, Match& m) { steady(m).confirmed.at(kMid) = steady(m).confirmed.at(kMid - 2); }},
      {"frames-rise", [](Record&, Match& m) { steady(m).frames.at(kMid) = steady(m).frames.at(kMid - 2); }},
      {"one-authority-an-epoch", [](Record&, Match& m) { steady(m).frames.at(kMid).node = 0; }},
      {"correction-is-told",
       [](Record&, Match& m) {
         for (Frame& frame : steady(m).frames) frame.corrected_from = 0;
       }},
      {"corrected-inside-window",
       [](Record&, Match& m) {
         // The frame lacks everything from one tick before the window, and the next puts it back.
         const Frame frame = steady(m).frames.at(kMid);
         uint32_t node = frame.node;
         while (node != 0 && m.nodes[node].mark.tick + 10 >= frame.head) node = m.nodes[node].parent;
         republish(m, frame, node);
       }},
      {"acknowledged-is-in-every-frame",
       [](Record&, Match& m) {
         const Frame frame = steady(m).frames.at(steady(m).verdicts.at(kMid).frames_seen - 1);
         uint32_t node = steady_input(m, frame.node);
         while (m.nodes[node].mark.seq > steady(m).verdicts[kMid].seq)
           node = steady_input(m, m.nodes[node].parent);
         republish(m, frame, m.nodes[node].parent);
       }},
      {"provisional-obeys-verdicts",
       [](Record&, Match& m) {
         const Frame frame = steady(m).frames.at(kMid + 20);
         Mark again = confirmed_input(m);
         again.tick = frame.head;
         republish(m, frame, add_mark(m, frame.node, again));
       }},
      {"applied-once", [](Record&, Match& m) { --confirmed_input(m).seq; }},
      {"applied-was-submitted", [](Record&, Match& m) { ++confirmed_input(m).bytes_hash; }},
      {"acknowledged-is-confirmed", [](Record&, Match& m) { --steady(m).inputs.at(kMid).stamp; }},
      {"refused-is-absent", [](Record&, Match& m) { steady(m).verdicts.at(kMid).fate = TW_FATE_TOO_LATE; }},
  };
}

Forgeries of_verdicts() {
  return {
      {"verdict-has-input", [](Record&, Match& m) { steady(m).verdicts.at(kMid).seq = 1'000'000; }},
      {"verdict-never-changes",
       [](Record&, Match& m) {
         ++first(m.connections, [](const Connection& c) { return c.earlier_verdicts.size() > 30; })
               .earlier_verdicts.front()
               .late_ticks;
       }},
      {"verdicts-in-order",
       [](Record&, Match& m) { std::swap(steady(m).verdicts.at(kMid), steady(m).verdicts[0]); }},
      {"none-is-dropped", [](Record&, Match& m) { steady(m).inputs.push_back(steady(m).inputs.at(kMid)); }},
      {"verdict-has-grounds",
       [](Record&, Match& m) { steady(m).verdicts.at(kMid).fate = TW_FATE_TOO_FAR_AHEAD; }},
      {"verdict-follows-its-frame", [](Record&, Match& m) { steady(m).verdicts.at(kMid).frames_seen = 1; }},
      {"in-window-keeps-its-tick",
       [](Record&, Match& m) {
         steady(m).verdicts.at(kMid).fate = TW_FATE_TOO_LATE;
         for (Delivery& delivery : steady(m).deliveries) delivery.at += 120ms;
         steady(m).verdicts.at(kMid).at += 120ms;
       }},
      {"window-survives-takeover",
       [](Record&, Match& m) {
         // Every verdict of a later epoch is a refusal.
         Connection& player = steady(m);
         for (Verdict& verdict : player.verdicts) {
           if (player.frames.at(verdict.frames_seen - 1).epoch > player.frames.front().epoch)
             verdict.fate = TW_FATE_TOO_LATE;
         }
       }},
      {"past-window-loses-its-tick",
       [](Record&, Match& m) {
         steady(m).verdicts.at(kMid).late_ticks = 9;
         steady(m).inputs.at(kMid).at += 200ms;
       }},
  };
}

Forgeries of_clients() {
  return {
      {"client-keeps-its-contract",
       [](Record&, Match& m) { steady(m).oddities.emplace_back("a torn view"); }},
      {"events-once-in-order", [](Record&, Match& m) { steady(m).events.at(5) = steady(m).events.at(4); }},
      {"event-keeps-its-number",
       [](Record&, Match& m) { steady(m).events.at(5).number = steady(m).events[4].number; }},
      {"no-event-is-missing",
       [](Record&, Match& m) { steady(m).events.resize(steady(m).events.size() / 2); }},
      {"last-state-is-final",
       [](Record&, Match& m) {
         for (Confirmed& confirmed : steady(m).confirmed) confirmed.final = false;
       }},
      {"nobody-leaves-without-cause", [](Record&, Match& m) { confirmed_input(m).kind = TW_TIMED_OUT; }},
      {"entries-hide-the-seats", [](Record&, Match& m) { m.by_entries = true; }},
      {"close-cause-is-true", [](Record&, Match& m) { steady(m).closing.cause = TW_CLOSE_REPLACED; }},
      {"resumes-within-a-second",
       [](Record& r, Match& m) {
         const Time at = steady(m).confirmed.at(kMid).at;
         r.stalls = {{at, at + 110ms}};  // It explains no more than its own length.
         stall(m, 1110ms);
       }},
      {"heirless-match-ends",
       [](Record& r, Match& m) {
         m.flaw = Flaw::kDiverge;
         const Frame& last = steady(m).frames.at(kMid);
         const Outage kill{Outage::Kind::kKill, last.authority, {last.arrived, kNever}};
         r.episodes = {{.began = last.arrived, .ended = last.arrived + 1s, .faults = 1, .outages = {kill}}};
         never_save(m);
       }},
      {"resumes-when-healed",
       [](Record& r, Match& m) {
         const Time at = steady(m).confirmed.at(kMid).at;
         r.episodes = {{.began = at, .ended = at + 1s, .faults = 2}};
         stall(m, 7s);
       }},
  };
}

Forgeries of_answers() {
  return {
      {"creation-succeeds",
       [](Record& r, Match& m) {
         r.episodes.clear();
         m.creation.status = 503;
       }},
      {"seats-on-distinct-sites",
       [](Record&, Match& m) {
         json created = json::parse(m.creation.body);
         created["seats"][1] = created["seats"][0];
         m.creation.body = created.dump();
       }},
      {"group-is-made-whole",
       [](Record& r, Match& m) {
         r.episodes.clear();
         Answer& answer =
             first(m.answers, [](const Answer& a) { return a.body.find("\"head\"") != std::string::npos; });
         json found = json::parse(answer.body);
         found["seats"] = {found["seats"][0], found["seats"][1]};
         answer.body = found.dump();
       }},
      {"figures-follow-history",
       [](Record&, Match& m) {
         json players = json::parse(last_word(m).body).at("players");
         players[0]["network"]["inputs"] = players[0]["network"]["inputs"].get<int>() - 1;
         rewrite_result(m, "players", players);
       }},
      {"status-is-documented", [](Record&, Match& m) { last_word(m).status = 500; }},
      {"saved-is-never-denied", [](Record&, Match& m) { last_word(m).status = 404; }},
      {"saved-is-read-back", [](Record&, Match& m) { last_word(m).status = 503; }},
      {"every-match-is-saved", [](Record&, Match& m) { never_save(m); }},
      {"live-match-is-never-denied",
       [](Record&, Match& m) {
         never_save(m);
         m.answers[0].status = 410;
       }},
      {"lost-match-is-reported",
       [](Record& r, Match& m) {
         r.episodes = {{.began = m.creation.answered, .ended = kNever, .faults = 3, .kills = 3}};
         never_save(m);
       }},
      {"result-never-changes", [](Record&, Match& m) { last_word(m).body += ' '; }},
      {"result-names-its-match", [](Record&, Match& m) { rewrite_result(m, "reference", "another"); }},
      {"end-reason-is-true", [](Record&, Match& m) { rewrite_result(m, "reason", "abandoned"); }},
      {"result-follows-history", [](Record&, Match& m) { --m.quota; }},
      {"players-get-the-same-result", [](Record&, Match& m) { steady(m).closing.outcome = "{}"; }},
      {"relays-exit-only-when-asked",
       [](Record& r, Match&) { r.bad_exits.emplace_back("site-a died unasked"); }},
  };
}

// The first order that revoked a ticket, with its receipt first.
Order& revocation(Match& match) {
  return first(match.orders, [](const Order& order) {
    return order.kind != TW_ORDER_COMMAND && order.answers.at(0).status == 200;
  });
}

void add_to_number(Answer& answer, const char* key, int amount) {
  json body = json::parse(answer.body);
  body[key] = body.at(key).get<int>() + amount;
  answer.body = body.dump();
}

Forgeries of_orders() {
  return {
      {"commands-once-in-order", [](Record&, Match& m) { ++steady(m).commands.at(0).bytes_hash; }},
      {"command-verdict-is-true", [](Record&, Match& m) { --steady(m).command_verdicts.at(0).tick; }},
      {"commands-are-answered", [](Record&, Match& m) { steady(m).command_verdicts.clear(); }},
      {"order-is-applied-once",
       [](Record&, Match& m) { m.orders.insert(m.orders.begin(), Order(revocation(m))); }},
      {"order-precedes-the-end", [](Record&, Match& m) { m.quota = 1; }},
      {"order-keeps-its-answer",
       [](Record&, Match& m) {
         std::vector<Answer>& answers = revocation(m).answers;
         add_to_number(answers.emplace_back(Answer(answers[0])), "tick", 1);
       }},
      {"order-keeps-its-key",
       [](Record&, Match& m) {
         std::vector<Answer>& answers = revocation(m).answers;
         json body = json::parse(answers[0].body);
         if (!body.value("ticket", json()).is_string()) throw std::out_of_range("no ticket");
         body["ticket"].get_ref<std::string&>().at(60) ^= 1;
         answers.emplace_back(Answer(answers[0])).body = body.dump();
       }},
      {"revoked-stays-revoked",
       [](Record&, Match& m) {
         Connection& refused = first(m.connections, [](const Connection& c) { return c.opened > c.revoked; });
         refused.joined = refused.opened + 1ms;
       }},
      {"revoked-gets-no-result",
       [](Record&, Match& m) {
         first(m.connections, [](const Connection& c) { return c.opened > c.revoked; }).closing =
             steady(m).closing;
       }},
      {"order-parts-the-tickets", [](Record&, Match& m) { revocation(m).answers[0].answered -= 200ms; }},
      {"result-follows-orders",
       [](Record&, Match& m) { rewrite_result(m, "former_players", json::array()); }},
      {"seats-keep-to-their-sites", [](Record&, Match& m) { m.sites = {steady(m).frames.at(0).authority}; }},
      {"authority-keeps-to-its-sites",
       [](Record&, Match& m) { m.sites = {steady(m).frames.at(0).authority + 1U}; }},
      {"no-frame-outlives-its-lease",
       [](Record& r, Match& m) {
         r.episodes.clear();
         std::vector<Frame>& frames = steady(m).frames;
         frames.at(0).arrived =
             first(frames, [&](const Frame& frame) { return frame.epoch > frames[0].epoch; }).arrived + 2ms;
       }},
  };
}

Connection& delayed(Match& match) {
  return first(match.spectators, [](const Connection& spectator) { return spectator.delay > 0s; });
}

Forgeries of_spectators() {
  return {
      {"spectator-sees-the-history",
       [](Record&, Match& m) {
         Confirmed& shown = delayed(m).confirmed.at(9);
         shown.node = m.nodes[shown.node].parent;
       }},
      {"spectator-ticks-rise",
       [](Record&, Match& m) { delayed(m).confirmed.at(9) = delayed(m).confirmed.at(8); }},
      {"delay-is-never-shortened", [](Record&, Match& m) { delayed(m).confirmed.at(9).at -= 400ms; }},
      {"spectator-events-follow-states", [](Record&, Match& m) { delayed(m).confirmed.resize(1); }},
  };
}

Answer& whole_download(Match& match) {
  return first(match.downloads,
               [](const Answer& answer) { return answer.last_word && answer.status == 200; });
}

Answer& last_expired(Match& match) {
  const auto is_expired = [](const Answer& answer) {
    return answer.last_word && answer.body.find("result_expired") != std::string::npos;
  };
  std::ranges::reverse(match.answers);
  return first(match.answers, is_expired);
}

Forgeries of_aftermath() {
  const Forgery bring_back = [](Record&, Match& m) {
    Answer& answer = last_expired(m);
    answer.body = last_word(m).body;
    answer.status = 200;
  };
  return {
      {"recording-replays", [](Record&, Match& m) { whole_download(m).body = "it is truncated"; }},
      {"recording-is-whole",
       [](Record& r, Match& m) {
         r.episodes.clear();
         whole_download(m).status = 410;
       }},
      {"short-recording-says-so",
       [](Record& r, Match& m) {
         r.episodes = {{.began = m.creation.answered, .ended = kNever, .faults = 3, .kills = 3}};
         whole_download(m).status = 404;
       }},
      {"ending-is-true",
       [](Record&, Match& m) {
         json entry = json::parse(m.endings.at(0).entry);
         entry["reason"] = "abandoned";
         m.endings[0].entry = entry.dump();
       }},
      {"endings-repeat-only-in-faults",
       [](Record& r, Match& m) {
         r.episodes.clear();
         m.endings.push_back(Ending(m.endings.at(0)));
       }},
      {"feed-misses-no-result", [](Record&, Match& m) { m.endings.clear(); }},
      {"feed-misses-no-loss",
       [](Record&, Match& m) {
         never_save(m);
         m.endings.clear();
       }},
      {"expires-no-sooner", [](Record& r, Match&) { r.retention *= 2; }},
      {"expired-never-returns", bring_back},
      {"expired-says-so", bring_back},
  };
}

// Gives the result back, if the match ended for that reason.
json result_with(Match& match, const char* reason) {
  json result = json::parse(last_word(match).body);
  if (result.at("reason") != reason) throw std::out_of_range("another reason");
  return result;
}

Forgeries of_reasons() {
  return {
      {"players-get-the-same-reason", [](Record&, Match& m) { steady(m).closing.reason = TW_END_TOO_LONG; }},
      {"end-is-never-forgotten",
       [](Record&, Match& m) {
         // The match played on for about 45 ticks.
         const Time at = steady(m).inputs.at(steady(m).inputs.size() - 45).at;
         m.answers.push_back({.call = Call::kEnd, .asked = at, .answered = at, .status = 202, .body = "{}"});
       }},
      {"divergence-is-reported",
       [](Record& r, Match& m) {
         r.episodes.clear();
         m.flaw = Flaw::kDiverge;
         m.activity = {{.status = 200, .body = R"({"events": []})"}};
       }},
      {"divergence-mark-is-true",
       [](Record&, Match& m) {
         m.flaw = Flaw::kDiverge;
         m.flaw_tick = 1;
         rewrite_result(m, "checked", true);
       }},
      {"broken-game-ends-its-match",
       [](Record&, Match& m) {
         m.flaw = Flaw::kAbort;
         m.flaw_tick = result_with(m, "finished").at("final_tick");
       }},
      {"broken-game-keeps-sealed-ticks",
       [](Record&, Match& m) {
         const uint32_t final_tick = result_with(m, "game_fault").at("final_tick");
         steady(m).frames.push_back({.head = final_tick + 11});
       }},
      {"broken-game-keeps-acknowledged",
       [](Record&, Match& m) {
         const uint32_t final_tick = result_with(m, "game_fault").at("final_tick");
         for (Input& input : steady(m).inputs) input.stamp += final_tick;
       }},
      {"broken-game-says-why",
       [](Record&, Match& m) {
         json outcome = result_with(m, "game_fault").at("outcome");
         outcome["error"] = "step returned the event count 33, and the limit is 32";
         rewrite_result(m, "outcome", outcome);
       }},
      {"empty-match-is-given-its-minute",
       [](Record&, Match& m) {
         result_with(m, "expired");
         last_word(m).answered = m.creation.asked + 59s;
       }},
      {"empty-match-ends",
       [](Record&, Match& m) {
         result_with(m, "expired");
         rewrite_result(m, "final_tick", 71 * kTickRate);
       }},
  };
}

Drain& longest_drain(Record& record) {
  return *std::ranges::max_element(record.drains, {},
                                   [](const Drain& drain) { return drain.wait.ended - drain.wait.began; });
}

Forgeries of_operations() {
  return {
      {"drain-ends-unless-needed",
       [](Record& r, Match&) {
         // It waited for a match that could have used any site.
         Drain& drain = longest_drain(r);
         drain.wait.ended = drain.wait.began + 21s;
         drain.holds = {{.seen = drain.wait, .seats = {drain.relay, drain.relay + 1, drain.relay + 2}}};
       }},
      {"draining-is-not-ready", [](Record& r, Match&) { longest_drain(r).readiness.push_back(200); }},
      {"logs-hold-no-secret",
       [](Record& r, Match& m) {
         r.logged_words.push_back("ticket=" +
                                  json::parse(m.creation.body)["players"][0]["ticket"].get<std::string>());
       }},
      {"rotation-is-taken-up",
       [](Record& r, Match&) {
         json status = json::parse(r.reloads.at(0).body);
         status["reload_refusal"] = "a change of secret needs a restart";
         r.reloads[0].body = status.dump();
       }},
      {"retired-token-is-refused",
       [](Record& r, Match&) {
         first(r.trespasses, std::mem_fn(&Trespass::is_retired)).answer.status = 400;
       }},
      {"token-keeps-to-its-scope", [](Record& r, Match&) { r.trespasses.at(0).answer.status = 400; }},
  };
}

}  // namespace

Forgeries forgeries() {
  Forgeries all;
  for (Forgeries some : {of_states(), of_verdicts(), of_clients(), of_answers(), of_orders(), of_spectators(),
                         of_aftermath(), of_reasons(), of_operations()})
    all.merge(some);
  return all;
}

}  // namespace audit
