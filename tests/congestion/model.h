// Senders of periodic messages, who skip what they may not send, behind one bottleneck.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "congestion/controller.h"

namespace tw::congestion {

/// The path at one moment.
struct Conditions {
  double rate = 1e9;  ///< Bytes a second; 0 stalls it.
  Duration buffer = 2s;
  Duration round_trip = 50ms;
  double loss = 0;
  Duration jitter{};  ///< Up to this is added to each round trip.
};

struct Traffic {
  std::size_t senders = 1;
  std::size_t bytes = 200;  ///< Of a datagram.
  std::uint8_t pieces = 1;  ///< Datagrams in a message, which is lost with any of them.
  Duration period = 16667us;
  bool tells_loss = true;
};

/// Of the messages that were due in the measured time.
struct Outcome {
  double sent = 0;  ///< This and the next two, as shares of those.
  double arrived = 0;
  double least_arrived = 0;  ///< For any one sender.
  Duration queue_p95{};
};

template <class Law>
class Model {
 public:
  Model(const Law& law, const Traffic& traffic) : traffic_(traffic), senders_(traffic.senders, Sender{law}) {}

  /// Runs on for `length`, and measures that.
  Outcome run_varying(Duration length, const std::function<Conditions(Duration)>& conditions_at) {
    Tally tally{.arrived = std::vector<double>(senders_.size())};
    const Duration step = traffic_.period / std::ssize(senders_);
    for (const Instant end = now_ + length; now_ < end; now_ += step) {
      const Conditions conditions = conditions_at(now_.time_since_epoch());
      serve(conditions, step, tally);
      confirm();
      offer(turn_++ % senders_.size(), conditions, tally);
    }
    std::ranges::sort(tally.queues);
    return {tally.sent / tally.due, static_cast<double>(tally.queues.size()) / tally.due,
            std::ranges::min(tally.arrived) * static_cast<double>(senders_.size()) / tally.due,
            tally.queues.empty() ? Duration{} : tally.queues[tally.queues.size() * 95 / 100]};
  }
  Outcome run(Duration length, const Conditions& conditions) {
    return run_varying(length, [&](Duration) { return conditions; });
  }

  [[nodiscard]] const Law& law() const { return senders_.front().law; }

 private:
  struct Sender {
    Law law;
    std::uint32_t sent = 0;
    std::uint32_t counted = 0;
  };
  struct Datagram {
    std::size_t sender = 0;
    std::uint32_t number = 0;
    Mark mark;
    bool completes = false;  ///< Its message.
  };
  struct Tally {
    double due = 0;
    double sent = 0;
    std::vector<double> arrived;
    std::vector<Duration> queues;
  };

  void offer(std::size_t index, const Conditions& conditions, Tally& tally) {
    Sender& sender = senders_[index];
    ++tally.due;
    if (!sender.law.may_send(now_)) return;
    ++tally.sent;
    const Mark mark = sender.law.sent(traffic_.bytes * traffic_.pieces, now_);
    const double room = conditions.rate * std::chrono::duration<double>(conditions.buffer).count();
    for (std::uint32_t piece = 0, kept = 0; piece < traffic_.pieces; ++piece) {
      ++sender.sent;
      const bool overflows =
          conditions.rate > 0 && static_cast<double>(queue_.size() * traffic_.bytes) > room;
      if (!overflows && std::uniform_real_distribution()(random_) >= conditions.loss)
        queue_.push_back({index, sender.sent, mark, ++kept == traffic_.pieces});
    }
  }

  void serve(const Conditions& conditions, Duration step, Tally& tally) {
    credit_ += conditions.rate * std::chrono::duration<double>(step).count();
    const auto bytes = static_cast<double>(traffic_.bytes);
    for (; !queue_.empty() && credit_ >= bytes; credit_ -= bytes) {
      const Datagram datagram = queue_.front();
      queue_.erase(queue_.begin());
      const Duration late =
          conditions.jitter == Duration{} ? Duration{} : Duration{random_() % conditions.jitter.count()};
      answers_.emplace(now_ - step + conditions.round_trip + late, datagram);
      if (!datagram.completes) continue;
      ++tally.arrived[datagram.sender];
      tally.queues.push_back(now_ - step - datagram.mark.sent);
    }
    if (queue_.empty()) credit_ = std::min(credit_, bytes);
  }

  void confirm() {
    for (; !answers_.empty() && answers_.begin()->first <= now_; answers_.erase(answers_.begin())) {
      const auto& [at, datagram] = *answers_.begin();
      Sender& sender = senders_[datagram.sender];
      if (datagram.number <= sender.counted) continue;
      if (traffic_.tells_loss) sender.law.count(1, datagram.number - sender.counted - 1, traffic_.pieces);
      sender.counted = datagram.number;
      if (datagram.completes) sender.law.confirmed(datagram.mark, {}, at);
    }
  }

  Traffic traffic_;
  std::vector<Sender> senders_;
  std::vector<Datagram> queue_;
  std::multimap<Instant, Datagram> answers_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs must repeat.
  Instant now_;
  std::size_t turn_ = 0;
  double credit_ = 0;
};

}  // namespace tw::congestion
