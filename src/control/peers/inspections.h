// Asks other relays about themselves for an operator, and answers them in turn. It reads only what the
// shards report anyway, so it costs them nothing.
#pragma once

#include <map>

#include "control/peers/activity_log.h"
#include "control/peers/divergences.h"
#include "control/results/leads.h"

namespace tw::control {

class Inspections {
 public:
  static constexpr std::size_t kPendingMax = 1024;
  static constexpr Duration kPatience = 2s;

  Inspections(Context& context, const Watch& watch, const Leads& leads, const ActivityLog& feed)
      : context_(context), watch_(watch), leads_(leads), feed_(feed), run_(context.new_question()) {}

  void start(RequestId id, const request::Inspect& request);
  void on(RelayId from, Inspected inspected);
  void on(report::Divergence divergence) { divergences_.add(std::move(divergence)); }
  void beat();

  [[nodiscard]] bool orders_drain(const Inspect& inspect) const { return inspect.drain_run == run_; }
  void answer(RelayId from, const Inspect& inspect, const reply::Status& status);

 private:
  struct Pending {
    RequestId id = 0;
    request::Inspect request;
    Inspect message;
    Instant deadline;
    Instant repeat_at;
  };

  void send(Pending& pending);
  [[nodiscard]] std::vector<Inspection::Trunk> trunks() const;

  Context& context_;
  const Watch& watch_;
  const Leads& leads_;
  const ActivityLog& feed_;
  std::uint64_t run_;
  std::map<Question, Pending> pending_;
  Divergences divergences_;
};

}  // namespace tw::control
