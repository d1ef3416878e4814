mod clock;
mod disk;
mod placement;
mod process;
mod relay;
mod wall_clock;
