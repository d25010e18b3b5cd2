#include "control/context.h"

#include <fmt/format.h>

#include "base/check.h"

namespace tw::control {
namespace {

constexpr std::uint8_t kResultVersion = 1;

std::shared_ptr<const Mesh> with_formats(std::shared_ptr<const Mesh> mesh, Format recorded,
                                         Formats readable) {
  if (mesh->format >= recorded && mesh->readable == readable) return mesh;
  const auto amended = std::make_shared<Mesh>(*mesh);
  amended->format = std::max(mesh->format, recorded);
  amended->readable = readable;
  return amended;
}

}  // namespace

Context::Context(const ControlPlane::Settings& settings, const std::shared_ptr<const Mesh>& first_mesh,
                 GameList first_games, ControlHost& its_host, Instant start)
    : self(settings.self),
      host(its_host),
      mesh(with_formats(first_mesh, settings.lineage.format, first_mesh->readable)),
      games(std::move(first_games)),
      homes(*mesh),
      custody(self, settings.lineage, *mesh, Random(derive(settings.seed, "stints"))()),
      random(derive(settings.seed, "control")),
      run(random()),
      trunks(mesh, {self, kControlPort}, derive(settings.seed, "control trunks"), host, life_of(run)),
      now(start),
      next_question_(random() >> 8) {
  TW_CHECK(mesh->find(self) != nullptr);
  calendar.set_own({mesh->retention_s, mesh->expired_through_s}, now);
  calendar.recall(settings.lineage.expiry.noted_on_s(), now);
}

void Context::take_mesh(std::shared_ptr<const Mesh> next) {
  mesh = with_formats(std::move(next), custody.format(), mesh->readable);
}

void Context::send(RelayId to, const Message& message) {
  if (to == self) {
    to_self.push_back(message);
  } else {
    trunks.send({to, kControlPort}, encode_into(scratch_, kMessageVersion, message));
  }
}

void Context::on_disk(store::Task task, Then then) {
  if (jobs_.size() >= kJobsMax) {
    ++counters.store_failures;
    store::Failed failed{"the disk is too slow"};
    note_write(failed);
    then(std::move(failed));
    return;
  }
  const auto* const tidy = std::get_if<store::Tidy>(&task);
  jobs_.push_back({next_job_, store::grows(task) || (tidy != nullptr && tidy->probe), std::move(then)});
  host.store({next_job_++, std::move(task), calendar.date_s(now)});
}

void Context::finish(store::Outcome outcome) {
  TW_CHECK(!jobs_.empty() && jobs_.front().number == outcome.number);
  const Waiting job = std::move(jobs_.front());
  jobs_.pop_front();
  disk_silent_for_ = {};
  if (outcome.calendar_ms != 0)
    calendar.set_own(outcome.calendar_ms + to_ms(now - outcome.done_at.value_or(now)), now);
  const bool failed = std::holds_alternative<store::Failed>(outcome.answer);
  if (failed) ++counters.store_failures;
  if (failed || job.writes) note_write(outcome.answer);
  job.then(std::move(outcome.answer));
}

void Context::time_disk() {
  if (jobs_.empty() || (disk_silent_for_ += kBeat) < store::kHungAfter) return;
  note_write(store::Failed{fmt::format("the disk has not answered for {} s", disk_silent_for_ / 1s)});
}

void Context::note_write(const store::Answer& answer) {
  const auto* const failed = std::get_if<store::Failed>(&answer);
  store_trouble_ = failed != nullptr ? failed->why : "";
  if (failed == nullptr || now < trouble_logged_at_ + store::kTroubleLogPeriod) return;
  trouble_logged_at_ = now;
  host.log(ControlHost::Severity::kWarning, fmt::format("store_failed why=\"{}\"", failed->why));
}

std::string Context::name_of(RelayId id) const {
  const Relay* const relay = mesh->find(id);
  return relay != nullptr ? relay->name : fmt::format("#{}", static_cast<std::uint64_t>(id));
}

std::vector<reply::Seat> Context::seats_of(std::span<const RelayId> ids) const {
  std::vector<reply::Seat> seats;
  seats.reserve(ids.size());
  for (const RelayId id : ids) {
    const Relay* const relay = mesh->find(id);
    // A standby that our mesh file lacks has no name to give. The first place is always the authority's.
    if (relay == nullptr && !seats.empty()) continue;
    seats.push_back(relay != nullptr ? reply::Seat{id, relay->name, mesh->sites[relay->site].label()}
                                     : reply::Seat{id});
  }
  return seats;
}

Bytes pack_result(const MatchResult& result) {
  return encode(kResultVersion, result);
}

std::optional<MatchResult> unpack_result(ByteView packed) {
  if (packed.empty() || packed[0] != kResultVersion) return std::nullopt;
  return decode<MatchResult>(packed.subspan(1));
}

}  // namespace tw::control
