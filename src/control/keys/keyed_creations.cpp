#include "control/keys/keyed_creations.h"

#include "control/keys/bound_replies.h"

namespace tw::control {
namespace {

/// Whether the home has done all that we ask of it.
bool backs(const KeyRows& rows, const PutKeyRow& put) {
  return rows.top == put.rank && (rows.granted || is_binding(put.rank));
}

}  // namespace

void KeyedCreations::start(RequestId id, request::Create request) {
  if (open_.size() >= Creations::kOpenMax) {
    ++context_.counters.matches_refused;
    return context_.host.reply(
        id, reply::Unavailable{"this relay is creating too many matches at once", Inquiries::kRetryAfter});
  }
  const PutKeyRow put{.layout = context_.homes.layout(), .key = request.once->key};
  write({id, std::move(request), context_.now, context_.now + Inquiries::kTimeMax, put}, 0);
}

void KeyedCreations::on(const report::Unplayed& unplayed) {
  if (open_.size() >= Creations::kOpenMax || !unplayed_.insert(unplayed.match).second) return;
  write({.started_at = context_.now,
         .give_up_at = context_.now + Inquiries::kTimeMax,
         .put = {.layout = context_.homes.layout(), .key = unplayed.key},
         .unplayed = unplayed.match},
        0);
}

std::span<const RelayId> KeyedCreations::homes_of(const Attempt& attempt) const {
  return context_.homes.of(row_id(attempt.put.key, 0));
}

void KeyedCreations::write(Attempt attempt, KeyRank rank, std::optional<Binding> binding) {
  const Question question = context_.new_question();
  attempt.put = {question, attempt.put.layout, attempt.put.key, rank, std::move(binding)};
  attempt.put_at = context_.now;
  attempt.answers.clear();
  attempt.outbid_until = kNever;
  send(open_.emplace(question, std::move(attempt)).first->second);
}

void KeyedCreations::rewrite(Open::iterator entry, KeyRank rank, std::optional<Binding> binding) {
  write(std::move(open_.extract(entry).mapped()), rank, std::move(binding));
}

void KeyedCreations::send(Attempt& attempt) {
  attempt.repeat_at = context_.now + Inquiries::kRepeatPeriod;
  for (const RelayId home : homes_of(attempt)) {
    const auto answer = attempt.answers.find(home);
    if (answer == attempt.answers.end() || !backs(answer->second, attempt.put))
      detours_.ask(home, attempt.put, context_.now >= attempt.put_at + Detours::kPatience);
  }
}

void KeyedCreations::on(RelayId from, KeyRows rows) {
  const auto entry = open_.find(rows.question);
  if (entry == open_.end()) return;
  Attempt& attempt = entry->second;
  const std::span<const RelayId> homes = homes_of(attempt);
  if (attempt.founding || attempt.put.layout != context_.homes.layout() ||
      rows.stints.size() != homes.size() || std::ranges::count(homes, from) == 0) {
    return;
  }
  attempt.answers[from] = std::move(rows);
  drop_outdated_answers(attempt);
  judge(entry);
}

/// A home may have answered, lost its disk, and caught up with the others before they had our row. They then
/// know of its new stint, or of none if they have restarted since.
void KeyedCreations::drop_outdated_answers(Attempt& attempt) const {
  std::vector<RelayId> outdated;
  for (std::size_t place = 0; const RelayId home : homes_of(attempt)) {
    const auto own = attempt.answers.find(home);
    for (const auto& [other, rows] : attempt.answers) {
      if (own == attempt.answers.end() || rows.stints[place] == own->second.stints[place]) continue;
      outdated.push_back(home);
      // Stints have no order, so either may be the old one, and both are asked again.
      if (rows.stints[place] != 0) outdated.push_back(other);
    }
    ++place;
  }
  for (const RelayId home : outdated) attempt.answers.erase(home);
}

void KeyedCreations::judge(Open::iterator entry) {
  Attempt& attempt = entry->second;
  const auto most = [&](auto holds) {
    const auto count =
        std::ranges::count_if(attempt.answers, [&](const auto& answer) { return holds(answer.second); });
    return 2 * count > std::ssize(homes_of(attempt));
  };
  for (const auto& answer : attempt.answers) {
    const KeyRank top = answer.second.top;
    if (is_binding(top) && most([&](const KeyRows& rows) { return rows.top == top; }))
      return conclude(entry, answer.second.binding);
  }
  // Its creation may still be under way, and the match will ask again.
  if (attempt.unplayed && most([](const KeyRows& rows) { return rows.bound == 0; }))
    return finish(entry, reply::NoSuchMatch{});
  // Most homes answer, however slowly, so it has all the time that a request may take.
  const bool is_heard = most([](const KeyRows&) { return true; });
  if (is_heard) attempt.give_up_at = attempt.started_at + kRequestTimeout - Inquiries::kRetryAfter;
  const auto is_backing = [&](const KeyRows& rows) { return backs(rows, attempt.put); };
  if (most(is_backing)) return use_ballot(entry);
  // A request that reaches few homes must not disturb one that reaches most. Rivals wait for different times.
  if (attempt.outbid_until == kNever && is_heard)
    attempt.outbid_until =
        context_.now + Inquiries::kRepeatPeriod * static_cast<int>(150 + context_.random() % 300) / 100;
}

void KeyedCreations::use_ballot(Open::iterator entry) {
  Attempt& attempt = entry->second;
  const KeyRank rank = attempt.put.rank + 1;
  const KeyRows* highest = nullptr;
  for (const auto& [home, rows] : attempt.answers) {
    if (backs(rows, attempt.put) && rows.bound > (highest != nullptr ? highest->bound : 0)) highest = &rows;
  }
  if (highest != nullptr)
    return highest->binding ? rewrite(entry, rank, highest->binding) : finish(entry, reply::Expired{});
  if (attempt.own) return rewrite(entry, rank, attempt.own);
  if (attempt.unplayed) return finish(entry, reply::NoSuchMatch{});
  found(entry);
}

/// Only now is the request known to be no repeat, and so held to today's mesh file.
void KeyedCreations::found(Open::iterator entry) {
  request::Create request = entry->second.request;
  if (!request.once->misfit.empty()) return finish(entry, reply::Invalid{request.once->misfit});
  auto read = read_lobby(request, context_.games, *watch_.view(), context_.random);
  if (auto* const fault = std::get_if<std::string>(&read))
    return finish(entry, reply::Invalid{std::move(*fault)});
  const Lobby& lobby = std::get<Lobby>(read);
  const Binding binding{.content = request.once->content,
                        .seed = lobby.spec.setup.seed,
                        .game = lobby.spec.game,
                        .tick_rate = lobby.tick_rate,
                        .view_bytes = lobby.view_bytes,
                        .details = BindingDetails{lobby.game_name},
                        .dialect = lobby.dialect};
  request.seed = binding.seed;
  request.game = to_hex(binding.game);
  entry->second.founding = true;
  creations_.start(std::move(request), [this, question = entry->first, binding](Reply reply) {
    founded(question, binding, std::move(reply));
  });
}

void KeyedCreations::founded(Question question, Binding binding, Reply reply) {
  const auto entry = open_.find(question);
  const auto* const created = std::get_if<reply::Created>(&reply);
  if (entry == open_.end()) {
    if (created != nullptr) context_.send(created->seats.front().id, Unwanted{created->match});
    return;
  }
  if (created == nullptr) return finish(entry, std::move(reply));
  Attempt& attempt = entry->second;
  binding.match = created->match;
  binding.whole = created->whole;
  binding.secret_mark = secret_mark(context_.mesh->secret, created->match);
  binding.details->worst_rtt_ms = created->worst_rtt_ms;
  binding.details->far_flung = created->far_flung;
  for (const reply::Seat& seat : created->seats) binding.seats.push_back(seat.id);
  attempt.founding = false;
  attempt.own = std::move(binding);
  rewrite(entry, attempt.put.rank + 1, attempt.own);
}

void KeyedCreations::conclude(Open::iterator entry, const std::optional<Binding>& chosen) {
  const Attempt& attempt = entry->second;
  if (!chosen) return finish(entry, reply::Expired{});
  if (const std::optional<MatchId> match = attempt.unplayed) {
    context_.host.order(
        context_.me().port_for(*match),
        order::End{*match, *match == chosen->match ? EndReason::kFinished : EndReason::kExpired});
    return finish(entry, reply::Ending{});
  }
  // If this is lost, the match expires as any does that nobody joins.
  if (attempt.own && attempt.own->match != chosen->match)
    context_.send(attempt.own->seats.front(), Unwanted{attempt.own->match});
  const request::Create::Once& once = *attempt.request.once;
  if (chosen->content != once.content && chosen->content != once.content_as_spelled)
    return finish(entry, reply::Refused{OrderRefusal::kKeyReused});
  answer(entry, *chosen);
}

void KeyedCreations::answer(Open::iterator entry, const Binding& chosen) {
  const Attempt& attempt = entry->second;
  if (!needs_look_up(chosen, *watch_.view(), context_))
    return finish(entry, reply_for(chosen, attempt.request, nullptr, *watch_.view(), context_));
  const auto then = [this, id = attempt.id, request = attempt.request,
                     chosen](const Inquiries::Finding& finding) {
    context_.host.reply(id, reply_for(chosen, request, &finding.reply, *watch_.view(), context_));
  };
  const Instant latest_start =
      attempt.started_at + kRequestTimeout - Inquiries::kRetryAfter - Inquiries::kTimeMax;
  if (inquiries_.admit(attempt.id))
    inquiries_.open(
        {.match = chosen.match, .started_at = std::min(context_.now, latest_start), .then = then});
  open_.erase(entry);
}

void KeyedCreations::beat() {
  for (auto next = open_.begin(); next != open_.end();) {
    const auto entry = next++;
    Attempt& attempt = entry->second;
    if (context_.now >= attempt.give_up_at || attempt.put.layout != context_.homes.layout()) {
      // Its match may be chosen all the same, so it is left for a repeat to find.
      if (!attempt.unplayed) ++context_.counters.matches_refused;
      finish(entry,
             reply::Unavailable{attempt.outbid_until != kNever
                                    ? "another request with this creation_id is under way, or was cut short"
                                    : "too few homes of this creation_id answer in time: they are down, "
                                      "catching up, or have slow disks",
                                Inquiries::kRetryAfter});
    } else if (attempt.founding) {
      continue;
    } else if (context_.now >= attempt.outbid_until) {
      KeyRank top = attempt.put.rank;
      for (const auto& [home, rows] : attempt.answers) top = std::max(top, rows.top);
      rewrite(entry, (top | 1) + 1);
    } else if (context_.now >= attempt.repeat_at && repeats_.take(kRepeatRate, context_.now)) {
      send(attempt);
    }
  }
}

void KeyedCreations::finish(Open::iterator entry, Reply reply) {
  const auto closed = open_.extract(entry);
  if (closed.mapped().unplayed) {
    unplayed_.erase(*closed.mapped().unplayed);
  } else {
    context_.host.reply(closed.mapped().id, std::move(reply));
  }
}

}  // namespace tw::control
