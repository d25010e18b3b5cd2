#include "lab/bots/swarm.h"

#include <algorithm>

#include "lab/bots/bot_thread.h"

namespace tw::lab {

Swarm::Swarm(const Setting& setting, std::size_t bots) {
  // A thread that is a third busy keeps time well. The relays need the other half of the machine.
  constexpr std::size_t kBotsPerThread = 700;
  const std::size_t count = std::min(1 + bots / kBotsPerThread, std::max<std::size_t>(1, core_count() / 2));
  for (std::size_t index = 0; index < count; ++index) {
    const auto first_host = static_cast<HostNumber>((index << 16) / count);
    threads_.push_back(std::make_unique<BotThread>(setting, bots / count, first_host, news_));
  }
}

Swarm::~Swarm() = default;

void Swarm::order(const MatchId& match, Order order) {
  threads_[std::hash<MatchId>{}(match) % threads_.size()]->post(match, std::move(order));
}

CarrierFigures Swarm::stop() {
  CarrierFigures figures;
  for (const auto& thread : threads_) figures += thread->stop();
  return figures;
}

}  // namespace tw::lab
