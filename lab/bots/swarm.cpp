#include "lab/bots/swarm.h"

#include <unistd.h>

#include <algorithm>

#include "lab/bots/bot_thread.h"

namespace tw::lab {
namespace {

/// About what the bots will need, up to an eighth of the machine's memory.
std::size_t heap_bytes(const Swarm::Setting& setting, std::size_t bots) {
  constexpr std::size_t kBytesBesidesViews = 24 << 10;
  constexpr std::size_t kDiaryBytesPerTick = 64;
  const Scenario& scenario = setting.scenario;
  const Duration life = std::min(scenario.warmup + scenario.duration, scenario.matches.length.high);
  const std::size_t ticks = life / 1s * setting.game.tick_rate;
  const std::size_t each = kBytesBesidesViews + std::size_t{kFramesRemembered} * setting.game.view_bytes +
                           ticks * kDiaryBytesPerTick;
  return std::min<std::size_t>(bots * each, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 8);
}

}  // namespace

Swarm::Swarm(const Setting& setting, std::size_t bots) : shards_(setting.scenario.threads_per_relay) {
  // A thread that is a third busy keeps time well. With more than that for every second core, the trial has
  // the machine to itself. Shards all work at the same moments, and between those the bots need every core.
  constexpr std::size_t kBotsPerThread = 700;
  const std::size_t cores = core_count();
  const std::size_t wanted = 1 + bots / kBotsPerThread;
  const bool crowded = wanted > 1 + cores / 2;
  const std::size_t count = crowded ? cores : wanted;
  matches_by_thread_.resize(count);
  for (std::size_t index = 0; index < count; ++index) {
    const auto first_host = static_cast<HostNumber>((index << 16) / count);
    threads_.push_back(std::make_unique<BotThread>(
        setting, BotThread::Share{bots / count, first_host, heap_bytes(setting, bots) / count, crowded},
        news_));
  }
  for (const auto& thread : threads_) thread->await_ready();
}

Swarm::~Swarm() = default;

/// A thread that serves few shards sends a batch to few sockets, and shares its own with few senders.
std::size_t Swarm::choose_thread(const MatchId& match) const {
  const auto load = [this](std::size_t thread) { return matches_by_thread_[thread]; };
  const std::size_t count = threads_.size();
  const std::size_t shard = match.lane() % shards_;
  std::size_t usual = shard % count;
  for (std::size_t other = shard; other < count; other += shards_)
    usual = std::ranges::min(usual, other, {}, load);
  const auto lightest =
      static_cast<std::size_t>(std::ranges::min_element(matches_by_thread_) - matches_by_thread_.begin());
  return load(usual) <= load(lightest) * 9 / 8 + 1 ? usual : lightest;
}

void Swarm::order(const MatchId& match, Order order) {
  if (std::holds_alternative<Join>(order)) ++matches_by_thread_[thread_of_[match] = choose_thread(match)];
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
