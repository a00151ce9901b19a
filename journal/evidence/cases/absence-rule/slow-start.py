from scenario import play

play("slow-start", ("delay_ms: 1200", "delay_ms: 100"))
