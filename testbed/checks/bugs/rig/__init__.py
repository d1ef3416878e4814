"""What the stories share: real processes, the equipment and masters around them, and faults."""
