#include "lab/bots/swarm.h"

#include <algorithm>

#include "lab/bots/bot_thread.h"

namespace tw::lab {

Swarm::Swarm(const Setting& setting, std::size_t bots) {
  // A thread that is a third busy keeps time well. At the most, bots take somewhat more CPU than relays.
  constexpr std::size_t kBotsPerThread = 400;
  const std::size_t count =
      std::min(1 + bots / kBotsPerThread, std::max<std::size_t>(1, core_count() * 5 / 8));
  matches_by_thread_.resize(count);
  for (std::size_t index = 0; index < count; ++index) {
    const auto first_host = static_cast<HostNumber>((index << 16) / count);
    threads_.push_back(std::make_unique<BotThread>(setting, bots / count, first_host, news_));
  }
}

Swarm::~Swarm() = default;

void Swarm::order(const MatchId& match, Order order) {
  if (std::holds_alternative<Join>(order)) {
    const auto lightest = std::ranges::min_element(matches_by_thread_);
    thread_of_[match] = static_cast<std::size_t>(lightest - matches_by_thread_.begin());
    ++*lightest;
  }
  const auto found = thread_of_.find(match);
  if (found != thread_of_.end()) threads_[found->second]->post(match, std::move(order));
}

std::vector<Swarm::News> Swarm::take_news() {
  std::vector<News> all = news_.take();
  for (const News& news : all) {
    if (std::holds_alternative<Gone>(news.what))
      --matches_by_thread_[thread_of_.extract(news.match).mapped()];
  }
  return all;
}

CarrierFigures Swarm::stop() {
  CarrierFigures figures;
  for (const auto& thread : threads_) figures += thread->stop();
  return figures;
}

}  // namespace tw::lab
