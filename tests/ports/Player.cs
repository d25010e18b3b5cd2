// What player.c does, through the C# binding and its sample. It also watches the match, pings the sites, and
// fails if its frames made any garbage. It reads each result only after Dispose, as a results screen would.
using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Threading;
using Tidewater;

static class Player {
  const int TicksMax = 10000;
  const int WarmUpFrames = 400;

  static uint HashOf(IntPtr view, uint size) {
    uint hash = 0;
    for (int at = 0; at < size; ++at) hash = hash * 31 + Marshal.ReadByte(view, at);
    return hash;
  }

  static int PrintSizes() {
    Type[] types = { typeof(Native.Options), typeof(MatchInfo), typeof(Native.Event), typeof(Native.Joined),
                     typeof(Frame),          typeof(Confirmed), typeof(Verdict),      typeof(MatchEvent),
                     typeof(Native.Closed),  typeof(Screen),    typeof(Stats),        typeof(SpectatorStatus),
                     typeof(WholeWorld),     typeof(MatchBuild) };
    foreach (Type type in types) Console.WriteLine(Marshal.SizeOf(type));
    return 0;
  }

  static int Ping(string ticket) {
    using (var ping = new SitePing(ticket)) {
      while (ping.Update(Clock.NowNs)) Thread.Sleep(5);
      foreach (string site in ping.RoundTrips().Keys) Console.WriteLine(site);
    }
    return 0;
  }

  static int Report(Closed end) {
    Console.WriteLine($"result {(end.Cause == CloseCause.Saved ? end.Outcome : end.Message)}");
    return end.Cause == CloseCause.Saved ? 0 : 1;
  }

  static int Watch(string ticket) {
    Closed? end = null;
    using (var spectator = new Spectator(ticket)) {
      if (spectator.Build.Game != "rubble" || spectator.Understand("chess", 0, 0) ||
          spectator.Understand(null, 1, 2) || !spectator.Understand("rubble", 0, 1))
        return 1;
      for (; end == null; Thread.Sleep(5)) {
        spectator.Update(Clock.NowNs);
        for (ClientEvent next; spectator.Poll(out next);) {
          if (next.Kind == EventKind.Confirmed) {
            uint hash = HashOf(next.Confirmed.View, spectator.Status.ViewBytes);
            Console.WriteLine($"confirmed 0 {next.Confirmed.Tick} {hash}");
          }
          if (next.Kind == EventKind.Closed) end = next.Closed;
        }
      }
    }
    return Report(end.Value);
  }

  static int Play(string ticket) {
    var states = new List<Confirmed>(TicksMax);
    var hashes = new List<uint>(TicksMax);
    Closed? end = null;
    long warm = -1, allocated = 0;
    WholeWorld world, predicted = new WholeWorld { Status = WorldStatus.Fetching };
    using (var player = new RubblePlayer(ticket, Environment.GetEnvironmentVariable("WORLD") != null)) {
      player.Confirmed += state => {
        states.Add(state);
        hashes.Add(HashOf(state.View, player.Client.Info.ViewBytes));
      };
      player.Closed += closed => {
        end = closed;
        player.Dispose();
      };
      for (int frame = 0; end == null; ++frame, Thread.Sleep(5)) {
        allocated = GC.GetAllocatedBytesForCurrentThread();
        if (frame == WarmUpFrames) warm = allocated;
        player.Frame((sbyte)frame, (sbyte)(frame / 3), player.Client.Stats.Frames % 2 == 0);
        if (end == null && player.Client.World(Clock.NowNs, out world) &&
            world.Status == WorldStatus.Predicted)
          predicted = world;
      }
    }
    for (int i = 0; i < states.Count; ++i)
      Console.WriteLine($"confirmed {states[i].Epoch} {states[i].Tick} {hashes[i]}");
    if (predicted.Status == WorldStatus.Predicted)
      Console.WriteLine($"predicted with {predicted.Mismatches} mismatches");
    Console.WriteLine($"garbage {allocated - warm}");
    return Report(end.Value);
  }

  // Disposes of the sample from its handler of the first state.
  static int Quit(string ticket) {
    int? status = null;
    var player = new RubblePlayer(ticket);
    player.Confirmed += state => {
      status = 0;
      player.Dispose();
    };
    player.Closed += closed => status = 1;
    for (; status == null; Thread.Sleep(5)) player.Frame(0, 0, false);
    return status.Value;
  }

  static int Main(string[] arguments) {
    string ticket = Environment.GetEnvironmentVariable("TICKET");
    if (ticket == null) return PrintSizes();
    try {
      if (arguments[0] == "quit") return Quit(ticket);
      return arguments[0] == "ping" ? Ping(ticket) : arguments[0] == "watch" ? Watch(ticket) : Play(ticket);
    } catch (TidewaterException refusal) {
      Console.WriteLine($"refused: {refusal.Message}");
      return 1;
    }
  }
}
