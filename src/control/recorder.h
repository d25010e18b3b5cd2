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
  Recorder(Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  void on(RelayId from, recording::Message message);
  void beat();
  /// Each beat, once a draining relay's last seat has gone, at `emptied_at`. Returns whether it may exit.
  bool may_exit(Instant emptied_at);
  /// No relay stays to take them.
  [[nodiscard]] bool keeps_last_copies() const {
    return hand_over.state() == recording::HandOver::State::kLastToLeave &&
           (figures.usage.recordings > 0 || !figures.usage.trouble.empty() || !keeper.knows_usage());
  }

  recording::Figures figures;
  recording::Outbox outbox{*this, figures};
  recording::Keeper keeper{*this, outbox, figures};
  recording::Mender mender{*this, outbox, figures};
  recording::HandOver hand_over{*this, outbox, figures};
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
  [[nodiscard]] bool is_lost(RelayId relay) const override;
  [[nodiscard]] bool stays(RelayId relay) const override;
  [[nodiscard]] bool is_leaving(RelayId relay) const override;
  [[nodiscard]] Duration patience_with(RelayId relay) const override { return watch_.patience_with(relay); }
  Question new_question() override { return context_.new_question(); }
  void send(RelayId to, recording::Message message) override { context_.send(to, std::move(message)); }
  void start_task(recording::Task task) override { context_.host.start_task(std::move(task)); }
  void reply(std::uint64_t request, recording::Reply reply) override;

  Context& context_;
  const Watch& watch_;
  recording::HandOver::State logged_ = recording::HandOver::State::kOwing;
};

}  // namespace tw::control
