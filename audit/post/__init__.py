"""Jobs of client/courier.hpp: sends and receives, under the faults of steps/."""
