// Gives the parts of src/recording their place in the control plane.
#pragma once

#include "control/peers/watch.h"
#include "recording/hand_over.h"
#include "recording/keeper.h"
#include "recording/mender.h"
#include "recording/reads.h"
#include "recording/searches.h"

namespace tw::control {

class Recorder final : private recording::Host {
 public:
  Recorder(Context& context, const Watch& watch)
      : keeper(*this, outbox, figures, context.run), context_(context), watch_(watch) {}

  void on(RelayId from, recording::Message message);
  void beat();
  /// Every other relay has drained or is draining.
  [[nodiscard]] bool is_last_to_leave() const;
  /// Of a drain, for the pieces that our seats cut. If we are `alone`, any disk will do for them.
  [[nodiscard]] Debt debt_of_pieces(bool alone) const;

  recording::Figures figures;
  recording::Outbox outbox{*this, figures};
  recording::Keeper keeper;
  recording::EvictionCheck eviction_check{*this, outbox, figures};
  recording::Mender mender{*this, outbox, eviction_check, figures};
  recording::HandOver hand_over{*this, outbox, keeper, figures};
  recording::Searches searches{*this};
  recording::Reads reads{*this, figures};

 private:
  [[nodiscard]] RelayId self() const override { return context_.self; }
  [[nodiscard]] Instant now() const override { return context_.now; }
  [[nodiscard]] const Mesh& mesh() const override { return *context_.mesh; }
  [[nodiscard]] bool knows_every_relay() const override { return context_.custody.is_agreed(); }
  [[nodiscard]] std::span<const RelayId> homes(const MatchId& match) const override {
    return context_.homes.of(match);
  }
  [[nodiscard]] std::vector<RelayId> stand_ins(const MatchId& match) const override;
  [[nodiscard]] std::vector<RelayId> others(const MatchId& match) const override {
    return context_.homes.others_of(slot_of(match));
  }
  [[nodiscard]] bool are_apart(RelayId a, RelayId b) const override { return context_.homes.are_apart(a, b); }
  [[nodiscard]] bool is_lost(RelayId relay) const override;
  [[nodiscard]] bool stays(RelayId relay) const override;
  [[nodiscard]] bool is_leaving(RelayId relay) const override;
  [[nodiscard]] bool is_failing(RelayId relay) const override {
    return context_.disks.of(relay) == Disks::State::kFailing;
  }
  [[nodiscard]] Duration patience_with(RelayId relay) const override { return watch_.patience_with(relay); }
  Question new_question() override { return context_.new_question(); }
  void send(RelayId to, recording::Message message) override { context_.send(to, std::move(message)); }
  void start_task(recording::Task task) override { context_.host.start_task(std::move(task)); }
  void reply(std::uint64_t request, recording::Reply reply) override;

  Context& context_;
  const Watch& watch_;
};

}  // namespace tw::control
