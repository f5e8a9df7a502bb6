"""Jobs of client/replayed.hpp: replayable timesteps, and programs that may not be replayed."""
