// A player of Rubble in C#. In Unity or Godot, call Frame from Update or _Process, and Dispose at the end.
using System;
using System.Runtime.InteropServices;
using Tidewater;

public sealed class RubblePlayer : IDisposable {
  readonly byte[] input = new byte[3];
  bool disposed;

  /// <summary>That of the module which this code was written for.</summary>
  const uint Dialect = 0;

  [DllImport("rubble")]
  static extern IntPtr tw_game_entry(string options);

  /// <param name="predictsWorld">It needs Rubble's module, built for this platform.</param>
  public RubblePlayer(string ticket, bool predictsWorld = false) {
    Client = new Client(ticket);
    Client.Understand("rubble", Dialect, Dialect);
    if (predictsWorld) Client.UseWorld(tw_game_entry(""));
    View = new byte[Client.Info.ViewBytes];
  }

  public Client Client { get; }
  /// <summary>What to draw. rubble.h has its layout.</summary>
  public byte[] View { get; }
  /// <summary>Called with each state that will never change.</summary>
  public event Action<Confirmed> Confirmed;
  /// <summary>Called once, with the saved result or the reason that there is none.</summary>
  public event Action<Closed> Closed;

  public void Frame(sbyte driveX, sbyte driveY, bool blast) {
    long now = Clock.NowNs;
    Client.Update(now);
    for (ClientEvent next; Client.Poll(out next);) {
      if (next.Kind == EventKind.Confirmed) Confirmed?.Invoke(next.Confirmed);
      if (next.Kind == EventKind.Closed) Closed?.Invoke(next.Closed);
      if (disposed || next.Kind == EventKind.Closed) return;  // A handler may call Dispose.
    }

    input[0] = (byte)driveX;
    input[1] = (byte)driveY;
    input[2] = blast ? (byte)1 : (byte)0;
    for (uint tick, seq; (tick = Client.TickToStamp(now)) != 0;) {
      if (Client.Submit(now, tick, input, input.Length, IfLate.Refuse, out seq) != SubmitStatus.Submitted)
        break;
    }

    WholeWorld world;
    if (Client.World(now, out world)) Client.CopyView(world.Screen.ToView, View);
  }

  public void Dispose() {
    disposed = true;
    Client.Dispose();
  }
}
